import { delay } from "../player/api.js";
import { FRAMES_PER_SECOND } from "../player/core/protocol.js";
import { exactTime } from "./chapter-text.js";
import type { Client, Lecture } from "./client.js";
import { part } from "./page.js";

const LOOKS = 20;
const LOOK_MS = 250;

/** The editor's player. */
export class Preview {
  private painted = 0;
  private lecture?: Lecture;

  constructor(private readonly client: Client) {
    client.signedOut.addEventListener("abort", () => this.close());
  }

  /** The last that it showed. It paints none for HLS or sound, so there its time counts. */
  get frame(): number {
    const player = part("#stage").querySelector("convoy-player");
    const next = player ? Math.round(player.currentTime * FRAMES_PER_SECOND) : this.painted;
    return next === this.painted + 1 ? this.painted : next;
  }

  open(lecture: Lecture, frame = lecture.trim?.first ?? 0): void {
    [this.lecture, this.painted] = [lecture, frame];
    const player = document.createElement("convoy-player");
    const attributes = {
      lecture: String(lecture.id),
      token: this.client.token,
      start: exactTime(frame),
      nolink: "",
    };
    for (const [name, value] of Object.entries(attributes)) player.setAttribute(name, value);
    player.addEventListener(
      "frame",
      (event) => (this.painted = (event as CustomEvent<number>).detail),
    );
    part("#stage").replaceChildren(player);
  }

  close(): void {
    this.lecture = undefined;
    part("#stage").replaceChildren();
  }

  /** Makes a change to what the edge has at `path` under the lecture, and then shows it. */
  async showing(id: number, path: string, change: () => Promise<Lecture>): Promise<Lecture> {
    const look = (): Promise<string> =>
      fetch(`v1/lectures/${id}${path}`, { headers: this.client.headers, cache: "reload" })
        .then((response) => response.text())
        .catch(() => "");
    const old = look();
    const changed = await change();
    void this.reloadWhen(id, async () => (await look()) !== (await old));
    return changed;
  }

  // An edge hears of a change a moment after the studio. One that the trim hides never shows there.
  private async reloadWhen(id: number, edgeKnows: () => Promise<boolean>): Promise<void> {
    for (let looks = 0; looks < LOOKS && !(await edgeKnows()); looks++) await delay(LOOK_MS);
    if (this.lecture?.id !== id) return;
    const player = (): HTMLMediaElement => part("#stage convoy-player");
    const { paused } = player();
    this.open(this.lecture, this.frame);
    // The player itself says why it cannot.
    if (!paused)
      await player()
        .play()
        .catch(() => undefined);
  }
}
