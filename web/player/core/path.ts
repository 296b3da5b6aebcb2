import {
  DELAY_HALF_LIFE_MS,
  EDGE_BEAT_MS,
  LATE_FRAME_MS,
  LONGEST_SILENCE_MS,
  MOST_CUSHION_MS,
  SILENCE_MS,
} from "./timing.js";

// A link that has delayed frames by D will do worse now and then.
const CUSHION_PER_DELAY = 4;
const SECOND_MS = 1000;
// In each of two seconds running. An outage raises the delay only once.
const LOST_GROUND_MS = 60;

/** What the link to the viewer has shown of its delays. It outlives streams and edges. */
export class Path {
  /** Of the latest message. */
  delay = 0;
  /** The most that a second's messages are late by, on average. */
  usualDelay: number;
  /** A cushion that is wanted for now, for a step up to larger key frames. */
  headroom = 0;
  private worstDelay: number;
  /** A run's first frames queue behind its lead-in, which says nothing about the link. */
  private leastOfRun = Infinity;
  private second = { since: 0, least: Infinity, most: 0 };
  /** The least delay in each of the run's last three seconds, the newest last. */
  private floors: number[] = [];

  /** Until frames have come, all that is known is that a lost packet will cost a round trip. */
  constructor(roundTrip: number) {
    this.worstDelay = roundTrip;
    this.usualDelay = roundTrip / 2;
  }

  /** The video to hold against the next delay. */
  get cushion(): number {
    const harmful = Math.max(this.worstDelay - LATE_FRAME_MS, 0);
    return Math.min(CUSHION_PER_DELAY * harmful, MOST_CUSHION_MS);
  }

  /** As much of it as is worth a longer wait for the first frame. A rare delay is not. */
  get startingCushion(): number {
    return Math.min(this.cushion, 2 * CUSHION_PER_DELAY * this.usualDelay);
  }

  /** For how long an edge may be silent before another is asked too, if a message is due in `gap`. */
  silenceLimit(gap: number): number {
    const limit = this.worstDelay + Math.max(gap, EDGE_BEAT_MS);
    return Math.min(Math.max(limit, SILENCE_MS), LONGEST_SILENCE_MS);
  }

  /** The run has lasted long enough for `delay` to mean something. */
  get calibrated(): boolean {
    return this.floors.length > 0;
  }

  /** Frames keep coming, but more slowly than they are sent. */
  get fallingBehind(): boolean {
    const [first = 0, second = 0, third = 0] = this.floors;
    return Math.min(second - first, third - second) > LOST_GROUND_MS;
  }

  beginRun(): void {
    this.leastOfRun = Infinity;
    this.floors = [];
  }

  expectDelay(delay: number): void {
    this.worstDelay = Math.max(this.worstDelay, Math.min(delay, LONGEST_SILENCE_MS));
  }

  noteDelay(now: number, delay: number): void {
    if (this.leastOfRun === Infinity) this.second = { since: now, least: Infinity, most: 0 };
    this.leastOfRun = Math.min(this.leastOfRun, delay);
    this.delay = delay - this.leastOfRun;
    this.expectDelay(this.delay);
    const least = Math.min(this.second.least, this.delay);
    const most = Math.max(this.second.most, this.delay);
    this.second = { ...this.second, least, most };
    if (now < this.second.since + SECOND_MS) return;
    this.second = { since: now, least: Infinity, most: 0 };
    this.worstDelay *= 0.5 ** (SECOND_MS / DELAY_HALF_LIFE_MS);
    this.usualDelay += (Math.min(most, SILENCE_MS) - this.usualDelay) / 8;
    this.floors = [...this.floors, least].slice(-3);
  }
}
