import type { Environment } from "./environment.js";
import type { Link } from "./link.js";
import { Wait } from "./pacing.js";
import type { Path } from "./path.js";
import { HEDGE_MS, IDLE_SILENCE_MS, SAVE_ANSWER_MS, SILENCE_MS } from "./timing.js";

/**
 * Times what the present edge owes, and says when to doubt it and when to leave it. A slow link is
 * as silent as a dead edge, so a doubted edge gets a rival and stays.
 */
export class EdgeWatch {
  doubted = false;
  /** The edge owes one even if a rival's refusal ends the request first. */
  expectsAnswer = false;
  private firstFrame?: { wait: Wait; limit: number };
  /** Since the oldest save after the edge last answered one. */
  private saveWait?: Wait;
  /** Each lengthens the wait, so that even one frame that takes seconds gets through in the end. */
  private doubtsInARow = 0;

  constructor(
    private readonly environment: Environment,
    private readonly path: Path,
  ) {}

  isLost(link: Link): boolean {
    // An edge answers a save even with no quorum, so one that does not may have gone deaf.
    const deaf = this.saveWait?.exceeds(SAVE_ANSWER_MS + this.path.delay) ?? false;
    return deaf || link.silence.exceeds(IDLE_SILENCE_MS);
  }

  /** For an edge that owes frames or an answer. */
  isOverdue(link: Link): boolean {
    const usual = Math.max(this.path.silenceLimit, link.overdueAfter);
    const silent = link.silence.exceeds(usual + this.doubtsInARow * SILENCE_MS);
    return (
      !this.doubted && (silent || this.firstFrame?.wait.exceeds(this.firstFrame.limit) === true)
    );
  }

  doubt(): void {
    this.doubted = true;
    this.doubtsInARow++;
    this.firstFrame = this.saveWait = undefined;
  }

  trust(): void {
    this.doubted = false;
  }

  onLinkChanged(): void {
    this.doubted = this.expectsAnswer = false;
    this.saveWait = undefined;
  }

  onSaveSent(): void {
    this.saveWait ??= new Wait(this.environment);
  }

  onSaveAnswered(): void {
    this.saveWait = undefined;
  }

  /** With no time, it has begun to come or is not wanted. */
  expectFirstFrame(dueIn?: number): void {
    const timed = dueIn !== undefined && this.doubtsInARow === 0;
    this.firstFrame = timed
      ? { wait: new Wait(this.environment), limit: dueIn + HEDGE_MS }
      : undefined;
  }

  onFrames(): void {
    this.doubtsInARow = 0;
  }
}
