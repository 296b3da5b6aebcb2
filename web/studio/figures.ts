import { FRAMES_PER_SECOND } from "../player/core/protocol.js";
import { formatTime } from "../player/ui/time.js";
import { LANGUAGE } from "../player/words/words.js";
import type { Lecture } from "./client.js";
import { clip, gather, SERIES, type Span, type ToldSpan } from "./figure-spans.js";
import { offerFile, type Page, part, setText, WORDS } from "./page.js";

// With more, each would be too thin to see.
const MOST_BARS = 120;
const LOOK_EVERY_MS = 10_000;

const timeText = (seconds: number): string => formatTime(seconds * FRAMES_PER_SECOND);
const countText = (count: number): string => Math.round(count).toLocaleString(LANGUAGE);

/** Plots under the picture: what the course's students watched, where they rewound and left. */
export class Figures {
  private lecture?: Lecture;
  private timer?: number;

  constructor(private readonly page: Page) {}

  open(lecture: Lecture): void {
    this.close();
    this.lecture = lecture;
    this.draw([], "");
    part("#csv").onclick = () =>
      this.page.act(async () => {
        const text = await this.page.client.ask("GET", `studio/lectures/${lecture.id}/figures.csv`);
        offerFile(`${lecture.title}.csv`, "text/csv", text);
      });
    void this.look(lecture);
    this.timer = window.setInterval(() => {
      if (!document.hidden) void this.look(lecture);
    }, LOOK_EVERY_MS);
  }

  close(): void {
    clearInterval(this.timer);
    this.lecture = undefined;
  }

  private async look(lecture: Lecture): Promise<void> {
    // The page itself tells of an outage.
    const text = await this.page.client
      .ask("GET", `studio/lectures/${lecture.id}/figures`)
      .catch(() => undefined);
    if (text === undefined || lecture !== this.lecture) return;
    const {
      hidden,
      spans,
      watched_s: seconds = 0,
    } = JSON.parse(text) as { hidden: boolean; spans: ToldSpan[]; watched_s?: number };
    // Those who finish would dwarf all who leave before.
    const last = spans.find(({ to_s }) => to_s >= lecture.frames / FRAMES_PER_SECOND);
    const finished = typeof last?.left === "number" ? countText(last.left) : WORDS.notShown;
    const totals = WORDS.inAll(timeText(seconds), finished);
    const hint = spans.some(({ watched }) => watched === null)
      ? `${totals} ${WORDS.blanks}`
      : totals;
    if (last) last.left = 0;
    // As the player's bar, the plots span what the trim leaves.
    const first = lecture.trim?.first ?? 0;
    const kept = clip(spans, first / FRAMES_PER_SECOND, lecture.frames / FRAMES_PER_SECOND);
    this.draw(gather(kept, MOST_BARS), hidden ? WORDS.tooFew : hint);
  }

  private draw(bars: Span[], hint: string): void {
    setText(part("#figures > .hint"), hint);
    part("#plots").hidden = bars.length === 0;
    if (bars.length === 0) return;
    const start = bars[0]!.from_s;
    const length = bars.at(-1)!.to_s - start;
    const xOf = (second: number): number => (second - start) / length;
    for (const name of SERIES) {
      const peak = bars.reduce((best, bar) => (bar[name] > best[name] ? bar : best));
      const outline = bars.map(
        (bar) => `M${xOf(bar.from_s)} 1v${-bar[name] / (peak[name] || 1)}H${xOf(bar.to_s)}V1z`,
      );
      part(`#${name} path`).setAttribute("d", outline.join(""));
      const reading = part(`#${name} .hint`);
      const usual = peak[name] ? WORDS.peak(countText(peak[name]), timeText(peak.from_s)) : "0";
      setText(reading, usual);

      const plot = part(`#${name} svg`);
      const barAt = ({ clientX }: MouseEvent): Span => {
        const { left, width } = plot.getBoundingClientRect();
        return bars.find((bar) => xOf(bar.to_s) > (clientX - left) / width) ?? bars.at(-1)!;
      };
      plot.onpointermove = (event) => {
        const bar = barAt(event);
        setText(reading, `${timeText(bar.from_s)}–${timeText(bar.to_s)}: ${countText(bar[name])}`);
      };
      plot.onpointerleave = () => setText(reading, usual);
      plot.onclick = (event) =>
        (part<HTMLMediaElement>("#stage convoy-player").currentTime = barAt(event).from_s);
    }
    const ticks = document.querySelectorAll<HTMLElement>("#axis span");
    ticks.forEach((tick, at) =>
      setText(tick, timeText(start + (length * at) / (ticks.length - 1))),
    );
  }
}
