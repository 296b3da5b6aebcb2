import type { Lecture } from "../api.js";
import { FRAMES_PER_SECOND } from "../core/protocol.js";
import type { Captions } from "../media/captions.js";
import type { Session } from "../session.js";
import { WORDS } from "../words/words.js";
import { setAttribute, setText } from "./dom.js";
import { Matches } from "./matches.js";
import { type Moment, MomentList } from "./moment-list.js";

type Tab = "transcript" | "chapters";

export function tabsOf(lecture: Lecture | undefined): Tab[] {
  const has = { transcript: lecture?.captions, chapters: lecture?.chapters?.length };
  return (["transcript", "chapters"] as const).filter((tab) => has[tab]);
}

/** Without the readings of its rubies. */
function sentenceOf(cue: VTTCue): string {
  const content = cue.getCueAsHTML();
  for (const reading of content.querySelectorAll("rt")) reading.remove();
  return content.textContent ?? "";
}

/** The panel with a lecture's transcript and chapters. It does no work until it is opened. */
export class Contents {
  wanted = false;
  private tab: Tab = "transcript";
  private readonly lists: Record<Tab, MomentList>;
  private readonly find: HTMLInputElement;
  private chapters = "";
  private cues?: VTTCue[];
  private lines: Moment[] = [];

  constructor(
    private readonly part: <Part extends HTMLElement>(id: string) => Part,
    seek: (frame: number) => void,
    onTabChosen: () => void,
  ) {
    this.lists = {
      transcript: new MomentList(part("transcript"), seek),
      chapters: new MomentList(part("chapters"), seek),
    };
    for (const tab of ["transcript", "chapters"] as const) {
      part(`${tab}-tab`).onclick = () => {
        this.tab = tab;
        onTabChosen();
      };
    }
    this.find = part("find");
    this.find.oninput = () => this.showLines();
  }

  /** Call while it is open. */
  render({ lecture, position }: Session, captions: Captions): void {
    const tabs = tabsOf(lecture);
    const shown = tabs.includes(this.tab) ? this.tab : tabs[0]!;
    for (const [tab, { list }] of Object.entries(this.lists)) {
      const button = this.part(`${tab}-tab`);
      button.hidden = !tabs.includes(tab as Tab);
      setAttribute(button, "aria-pressed", String(tab === shown));
      list.hidden = tab !== shown;
    }
    this.find.hidden = this.part("unfound").hidden = shown !== "transcript";
    this.takeChapters(lecture);
    this.takeCues(captions);
    this.lists[shown].follow(position);
  }

  private takeChapters({ chapters = [] }: Lecture): void {
    const all = JSON.stringify(chapters);
    if (all === this.chapters) return;
    this.chapters = all;
    this.lists.chapters.show(
      chapters.map(({ frame, title }, at) => ({ frame, text: title || WORDS.chapter(at + 1) })),
    );
  }

  private takeCues({ cues, language }: Captions): void {
    if (cues === this.cues) return;
    this.cues = cues;
    this.lists.transcript.list.lang = language;
    this.lines = cues.map((cue) => ({
      frame: Math.ceil((Math.round(1000 * cue.startTime) * FRAMES_PER_SECOND) / 1000),
      text: sentenceOf(cue),
    }));
    this.showLines();
  }

  private showLines(): void {
    const { transcript } = this.lists;
    transcript.show(this.lines, new Matches(this.find.value));
    const unfound = this.lines.length > 0 && !transcript.list.firstChild;
    setText(this.part("unfound"), unfound ? WORDS.nothingFound : "");
  }
}
