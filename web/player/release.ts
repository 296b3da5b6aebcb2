import { delay } from "./api.js";

// A release can be moved, so the page asks again, after between half of this and all of it. That
// is soon enough to keep the connection, which an edge closes after 30 s.
const LOOK_AGAIN_MS = 24_000;
const EAGER_SPREAD_MS = 1000;

/**
 * The wait for a lecture's release. When the time comes the page offers Play and asks the edges
 * nothing, so a class that waits loads the lecture as its students press, or at each page's next look.
 */
export class Release {
  /** The time has come, and Play is on offer. */
  due = false;
  private wake?: () => void;

  constructor(private readonly page: { wantsToPlay(): boolean; onDue(): void }) {}

  /** Resolves when the page should ask again, given the edge's word on the time that is left. */
  async wait(opensIn: number): Promise<void> {
    const look = (LOOK_AGAIN_MS * (1 + Math.random())) / 2;
    await delay(Math.min(opensIn, look));
    if (look < opensIn) return;
    this.due = true;
    this.page.onDue();
    const rest = this.page.wantsToPlay() ? EAGER_SPREAD_MS * Math.random() : look - opensIn;
    await Promise.race([delay(rest), new Promise<void>((resolve) => (this.wake = resolve))]);
  }

  onPlayPressed(): void {
    this.wake?.();
  }
}
