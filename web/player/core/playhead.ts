import { nominalPeriod, NORMAL_SPEED } from "./protocol.js";

// Just inside the rate promise.
const SLOWEST = 0.953;
// A cushion that is short by this much would stop the screen; less slows it in proportion.
const CUSHION_STIFFNESS_MS = 5000;
// Frames, sound and even a hidden tab's timers come more often. The page was suspended, so
// nobody saw or heard what fell due meanwhile.
const SLEEP_MS = 1500;

/**
 * The clock that picture and sound both follow. It runs a cushion behind the socket's schedule.
 * It never runs fast: what a fast stream brings early is kept, and spares the viewer a slow one.
 */
export class Playhead {
  /** The next frame to show. */
  position = 0;
  period = nominalPeriod(NORMAL_SPEED);
  running = false;
  /** The time between a frame's arrival and its showing, for jitter, decoding and the speaker. */
  cushion = 120;
  /** When `position` is due. Infinite while it waits for that frame to arrive. */
  private dueAt = Infinity;
  /** Nothing has been shown since `dueAt` was set. */
  private starting = false;
  private nominal = this.period;
  private advancedAt = 0;

  get moving(): boolean {
    return this.running && this.dueAt < Infinity;
  }

  /** The place in frames, with its fraction, that is due at `time`. Requires `moving`. */
  placeAt(time: number): number {
    return this.position + (time - this.dueAt) / this.period;
  }

  run(speed: number): void {
    this.running = true;
    this.period = this.nominal = nominalPeriod(speed);
    this.dueAt = Infinity;
  }

  hold(): void {
    this.running = false;
  }

  /** A message has brought frames from `first` on, `period` apart. */
  noteArrival(now: number, first: number, period: number): void {
    if (!this.moving) return;
    if (this.starting) {
      // A first message that queued behind its lead-in was late, and has used up the cushion.
      const onSchedule = now + this.cushion - (first - this.position) * period;
      this.dueAt = Math.min(this.dueAt, Math.max(onSchedule, now));
    }
    const lead = (first - this.placeAt(now)) * this.period;
    const wanted = (this.nominal / period) * (1 + (lead - this.cushion) / CUSHION_STIFFNESS_MS);
    this.period = this.nominal / Math.min(Math.max(wanted, SLOWEST), 1);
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
    if (this.dueAt === Infinity && this.position < end) {
      this.dueAt = now + this.cushion;
      this.starting = true;
    }
    while (this.dueAt <= now) {
      if (this.position < end) {
        this.position++;
        this.starting = false;
        this.dueAt += this.period;
      } else {
        this.dueAt = Infinity;
      }
    }
    return this.position !== before;
  }
}
