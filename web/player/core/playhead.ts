import type { Path } from "./path.js";
import { nominalPeriod, NORMAL_SPEED } from "./protocol.js";
import {
  LONGEST_MESSAGE_MS,
  RATE_WINDOW_MS,
  SCREEN_ALLOWANCE_MS,
  SHOW_BY_MS,
  STIFFNESS_MS,
} from "./timing.js";

// The least wait for a first frame that can still be on time.
const HURRIED_MS = 40;
// Frames, sound and even a hidden tab's timers come more often. The page was suspended, so
// nobody saw or heard what fell due meanwhile.
export const SLEEP_MS = 1500;

/**
 * The clock that picture and sound both follow. It runs a cushion behind the socket's schedule.
 * It runs slow until that cushion is what the link needs. What a stall or a fast stream has brought
 * is kept, and spares the viewer the next stall or a slow stream. Only with a full buffer does it
 * keep up with a fast stream, as leaving that would take a slot that nobody has booked.
 */
export class Playhead {
  /** The next frame to show. */
  position = 0;
  period = nominalPeriod(NORMAL_SPEED);
  running = false;
  /** The time between a frame's arrival and its showing on a perfect link: decoding and speaker. */
  leastCushion = 120;
  /** The latest frames came from a stream that runs fast or slow. */
  steered = false;
  /** How often the screen has run out of frames. */
  stalls = 0;
  /** When `position` is due. Infinite while it waits for that frame to arrive. */
  private dueAt = Infinity;
  /** Nothing has been shown since `dueAt` was set, and this much cushion would end the wait. */
  private startsWith?: number;
  /** When the viewer's action is owed its first frame. Absent after a stall. */
  private showBy?: number;
  private nominal = this.period;
  private advancedAt = 0;
  private ranOutAt?: number;
  /** What stalls have taken from the windows that are open. */
  private stalled = { time: 0, until: -Infinity };

  constructor(private readonly path: Path) {}

  get cushion(): number {
    return this.leastCushion + Math.max(this.path.cushion, this.path.headroom);
  }

  get moving(): boolean {
    return this.running && this.dueAt < Infinity;
  }

  /** The place in frames, with its fraction, that is due at `time`. Requires `moving`. */
  placeAt(time: number): number {
    return this.position + (time - this.dueAt) / this.period;
  }

  /** The time until `frame` is due, or 0 while the screen waits. */
  leadOf(frame: number, now: number): number {
    return this.moving ? (frame - this.placeAt(now)) * this.period : 0;
  }

  /** How much the cushion lacks, if the latest frames have this lead. */
  shortfall(lead: number): number {
    return this.cushion - lead - this.path.delay;
  }

  run(speed: number, actedAt: number): void {
    this.running = true;
    this.showBy = actedAt + SHOW_BY_MS;
    this.period = this.nominal = nominalPeriod(speed);
    this.ranOutAt = undefined;
    this.stalled.time = 0;
    this.dueAt = Infinity;
  }

  hold(): void {
    this.running = false;
  }

  /** A message has brought frames from `first` on, `period` apart. */
  noteArrival(now: number, first: number, period: number, bufferFull = false): void {
    if (!this.moving) return;
    this.steered = Math.abs(period - this.nominal) > 0.01;
    if (this.startsWith !== undefined) {
      // A first message that queued behind its lead-in was late, and has used up the cushion.
      const onSchedule = now + this.startsWith - (first - this.position) * period;
      this.dueAt = Math.min(this.dueAt, Math.max(onSchedule, now));
    }
    const lead = this.leadOf(first, now);
    const streamRate = this.nominal / period;
    const wanted = streamRate * (1 + (lead - this.cushion) / STIFFNESS_MS);
    // With little lead the next delay would stall the screen, and needs most of the allowance.
    const stalled = now < this.stalled.until ? this.stalled.time : 0;
    const spare = Math.min(SCREEN_ALLOWANCE_MS - stalled, SCREEN_ALLOWANCE_MS / 4 + lead);
    const slowest = Math.min(1 - spare / RATE_WINDOW_MS, streamRate);
    const fastest = bufferFull ? Math.max(streamRate, 1) : 1;
    this.period = this.nominal / Math.min(Math.max(wanted, slowest), fastest);
  }

  /** With no stream there is no schedule to follow. */
  relax(): void {
    this.period = this.nominal;
  }

  /** Passes the frames before `end` that are due. True if there was any. */
  advance(now: number, end: number): boolean {
    const before = this.position;
    if (now - this.advancedAt > SLEEP_MS) this.dueAt = Infinity;
    this.advancedAt = now;
    if (!this.running) return false;
    if (this.dueAt === Infinity && this.position < end) this.start(now, end);
    while (this.dueAt <= now) {
      if (this.position < end) {
        this.position++;
        this.startsWith = this.showBy = undefined;
        this.dueAt += this.period;
      } else {
        this.ranOutAt = this.dueAt;
        this.dueAt = Infinity;
        this.stalls++;
      }
    }
    return this.position !== before;
  }

  /** Waiting is the quickest way to a cushion, so an action spends what is left of its time on it. */
  private start(now: number, end: number): void {
    const { leastCushion, showBy } = this;
    this.startsWith = leastCushion + (showBy === undefined ? 0 : this.path.startingCushion);
    // Only video beyond one message's is a lead.
    const lead = Math.max((end - this.position) * this.nominal - LONGEST_MESSAGE_MS, 0);
    const left = (showBy ?? -Infinity) - now;
    // One that is late anyway may as well begin smoothly.
    const longest =
      left > -HURRIED_MS ? Math.max(left, HURRIED_MS) : leastCushion + this.path.usualDelay;
    this.dueAt = now + Math.min(Math.max(this.startsWith - lead, leastCushion), longest);
    if (this.ranOutAt === undefined) return;
    const earlier = now < this.stalled.until ? this.stalled.time : 0;
    this.stalled = { time: earlier + this.dueAt - this.ranOutAt, until: now + RATE_WINDOW_MS };
    this.ranOutAt = undefined;
  }
}
