import { SLEEP_MS } from "./playhead.js";
import { FRAMES_PER_SECOND, LONGEST_DURATION_MS, type Seen } from "./protocol.js";

const FREEZE_MS = 150;
const LATE_START_MS = 500;
const LONG_WAIT_MS = 1000;
const STEADY_FRAMES_A_REPORT = 18 * FRAMES_PER_SECOND;
// So that a save fits a message. Later runs are left out, and the shortest waits.
const MOST_RUNS = 32;
const MOST_WAITS = 16;

/** What one viewing's screen has shown and waited for, until a save reports it. */
export class ScreenLog {
  /** The page may be about to vanish, so the next report holds nothing back. */
  urgent = false;
  private seen: Seen = {};
  private owedSince = Infinity;
  private starting = false;
  private tickedAt = Infinity;

  /** An action is owed a frame. A freeze, or a start that is late, goes on through it. */
  onAction(now: number): void {
    this.onTick(now);
    if (!this.overdue(now)) [this.owedSince, this.starting] = [now, true];
  }

  /** No frame is owed any more. */
  onRest(now: number): void {
    this.onTick(now);
    if (this.overdue(now)) this.endWait(now);
    [this.owedSince, this.starting] = [Infinity, false];
  }

  /** Nobody waits at a page that is suspended. */
  onTick(now: number): void {
    if (now - this.tickedAt > SLEEP_MS) this.owedSince += now - this.tickedAt;
    this.tickedAt = now;
  }

  /** The frames from `first` to before `end` have fallen due since the last tick. */
  onShown(now: number, first: number, end: number, period: number): void {
    this.onTick(now);
    const firstAt = now - (end - first - 1) * period;
    if (this.starting || this.overdue(firstAt)) this.endWait(firstAt);
    [this.owedSince, this.starting] = [now, false];
    const runs = (this.seen.runs ??= []);
    if (runs.at(-1) === first) runs[runs.length - 1] = end;
    else if (runs.length < 2 * MOST_RUNS) runs.push(first, end);
  }

  /** For a frame that is still owed, if that is long. */
  waited(now: number): number | undefined {
    this.onTick(now);
    return now - this.owedSince > LONG_WAIT_MS ? this.waitUntil(now) : undefined;
  }

  /** Nothing while there is only a little steady play to report. */
  take(): Seen | undefined {
    const { seen } = this;
    const [first = 0, end = 0, another] = seen.runs ?? [];
    const steady = (another ?? seen.starts_ms ?? seen.freezes_ms) === undefined;
    const enough = this.urgent || this.owedSince === Infinity ? 1 : STEADY_FRAMES_A_REPORT;
    this.urgent = false;
    if (steady && end - first < enough) return undefined;
    this.seen = { after: seen.runs?.at(-1) ?? seen.after };
    return seen;
  }

  private overdue(now: number): boolean {
    return now - this.owedSince > (this.starting ? LATE_START_MS : FREEZE_MS);
  }

  private waitUntil(now: number): number {
    return Math.min(Math.max(Math.round(now - this.owedSince), 0), LONGEST_DURATION_MS);
  }

  private endWait(now: number): void {
    const waits = (this.seen[this.starting ? "starts_ms" : "freezes_ms"] ??= []);
    waits.push(this.waitUntil(now));
    if (waits.length > MOST_WAITS) waits.splice(waits.indexOf(Math.min(...waits)), 1);
  }
}
