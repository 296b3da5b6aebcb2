const LET_GO_WITHIN_MS = 600;

/**
 * A browser's own time bar pauses the video while it is held, and plays it when it is let go. Neither
 * is the student's press, and no event tells them from one.
 */
export class HeldBar {
  private heldAt = -Infinity;

  constructor(private readonly video: HTMLVideoElement) {}

  onPause(): void {
    if (this.video.seeking || this.video.matches(":active")) this.heldAt = performance.now();
  }

  /** Call several times a second. */
  tick(): void {
    if (this.held) this.onPause();
  }

  /** For a `play` event: whether it comes from the bar. */
  letGo(): boolean {
    const { held } = this;
    this.heldAt = -Infinity;
    return held;
  }

  private get held(): boolean {
    return performance.now() < this.heldAt + LET_GO_WITHIN_MS;
  }
}
