// A screen that goes this long without a refresh is not being shown.
const LONGEST_REFRESH_MS = 500;
// Of a longer time between two requests, the page was busy or asleep, and could not have drawn.
const LONGEST_TURN_MS = 100;
const MISSED_REFRESH_MS = 40;

/** Asks for refreshes of the display, and notices when the browser holds them back. */
export class Refreshes {
  /** How long the page has run since it asked for the refresh that is still to come. */
  private waited?: number;
  private waitedLast = 0;
  private askedAt = 0;
  private standingIn = false;

  constructor(private readonly onRefresh: () => void) {}

  /** A browser does that to what nobody can see, and Firefox gives a frame no other sign of it. */
  get heldBack(): boolean {
    return Math.max(this.waited ?? 0, this.waitedLast) > LONGEST_REFRESH_MS;
  }

  /**
   * Call whenever the page runs. A picture that is `seenElsewhere`, in a window of its own, must
   * move even while the page gets no refreshes.
   */
  request(seenElsewhere: boolean): void {
    const now = performance.now();
    const turn = Math.min(now - this.askedAt, LONGEST_TURN_MS);
    this.askedAt = now;
    if (this.waited !== undefined) {
      this.waited += turn;
      if (seenElsewhere && this.waited > MISSED_REFRESH_MS) this.standIn();
      return;
    }
    this.waited = 0;
    requestAnimationFrame(() => {
      this.waitedLast = this.waited!;
      this.waited = undefined;
      this.onRefresh();
    });
  }

  /** A refresh runs the page, which must not ask for another at once. */
  private standIn(): void {
    if (this.standingIn) return;
    this.standingIn = true;
    queueMicrotask(() => {
      this.onRefresh();
      this.standingIn = false;
    });
  }
}
