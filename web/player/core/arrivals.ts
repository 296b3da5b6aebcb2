import { type Frames, type Late, type Message, nominalPeriod } from "./protocol.js";
import {
  BURST_MS,
  LATE_FRAME_MS,
  MOST_DOUBT_MS,
  QUICKEST_PATH_DOUBT_MS,
  RATE_WINDOW_MS,
  REPORT_EVERY_MS,
} from "./timing.js";

// That fit one message.
const MOST_FRAMES = 80;
// From the protocol and the rate promise.
const DELAY_OF_A_LOSS_MS = 50;
const ROUGH_SPELL_MS = 40_000;
const RATE_TOLERANCE = 0.05;

interface Arrival {
  at: number;
  first: number;
  /** Absent if it is to be reported however quick it was. */
  transit?: number;
  /** Beyond the quickest that was known then. */
  delay?: number;
}

/**
 * When a run's frames arrived, and which of them the edge must hear about so that its brake can
 * keep the rate promise. docs/protocol.md gives the rule.
 */
export class Arrivals {
  private request = 0;
  /** Of the last window. */
  private recent: Arrival[] = [];
  private unjudged = 0;
  private judgeAt = Infinity;
  /** The least that this player's clock has been ahead of a stamp, in this window and the last. */
  private quickest = [Infinity, Infinity];
  /** The slowest that they have been taken to be. */
  private judgedBy = -Infinity;
  private windowEnd = -Infinity;
  private transits = 0;
  /** The last two reports of one. */
  private losses: number[] = [];
  private firstReport = false;

  /** `goesOn` means that the run is the same, and the edge knows only its holds. */
  onAdmitted(now: number, { request, stamp }: Message<"admitted">, goesOn: boolean): void {
    this.request = request;
    this.quickest = [Infinity, Infinity];
    this.transits = 0;
    this.recent = goesOn ? this.recent.map((each) => ({ ...each, transit: undefined })) : [];
    this.unjudged = this.recent.length;
    this.judgedBy = -Infinity;
    this.firstReport = true;
    this.judgeAt = stamp === undefined ? Infinity : now + (goesOn ? 0 : REPORT_EVERY_MS);
    if (stamp !== undefined) this.noteTransit(now, stamp);
  }

  /** By how much the path has delayed them, if that is known. `own` is false for another edge's. */
  onFrames(now: number, { first, stamp, apart }: Frames, own: boolean): number | undefined {
    if (stamp === undefined) return undefined;
    const transit = own ? this.noteTransit(now, stamp) : undefined;
    const delay = transit === undefined ? undefined : transit - Math.min(...this.quickest);
    this.recent.push({ at: now, first, transit: apart ? undefined : transit, delay });
    this.unjudged++;
    return delay;
  }

  /** What to send to the edge now. */
  takeReports(now: number): Late[] {
    if (now < this.judgeAt) return [];
    this.judgeAt = now + REPORT_EVERY_MS;
    const quickest = Math.min(...this.quickest) - this.doubt();
    const reports: Late[] = [];
    let [worst, burstBegan] = [0, -Infinity];
    // A queue that has drained hid how late the earlier ones were, so they are judged again.
    const drained = quickest + QUICKEST_PATH_DOUBT_MS < this.judgedBy;
    this.judgedBy = drained ? quickest : Math.max(this.judgedBy, quickest);
    const fresh = this.recent.length - this.unjudged;
    for (let index = drained ? 0 : fresh; index < this.recent.length; index++) {
      const { at, first, transit } = this.recent[index]!;
      if (transit !== undefined && transit - quickest <= LATE_FRAME_MS) continue;
      if (index >= fresh) worst = Math.max(worst, (transit ?? quickest) - quickest);
      if (first < 0) continue;
      if (at - BURST_MS <= burstBegan) {
        reports.at(-1)!.stamps.pop();
      } else {
        burstBegan = at;
        if ((reports.at(-1)?.frames.length ?? MOST_FRAMES) === MOST_FRAMES) {
          reports.push(this.emptyReport());
        }
        reports.at(-1)!.frames.push(first);
      }
      reports.at(-1)!.stamps.push(Math.floor(Math.max(at - quickest, 0)) + 1);
    }
    if (worst > 0) reports[0] ??= this.emptyReport();
    if (reports[0]) reports[0].worst_ms = Math.floor(worst);
    this.losses = this.losses.filter((at) => at >= now - 2 * ROUGH_SPELL_MS);
    if (this.firstReport && this.losses.length > 0) {
      reports[0] ??= this.emptyReport();
      reports[0].losses_ms = this.losses.map((at) => Math.round(now - at));
    }
    this.firstReport = false;
    if (worst >= DELAY_OF_A_LOSS_MS) this.losses = [...this.losses, now].slice(-2);
    this.unjudged = 0;
    this.recent = this.recent.filter(({ at }) => at >= now - RATE_WINDOW_MS);
    return reports;
  }

  /** The run goes on from another frame, so many later. Its windows reach across that step. */
  renumber(by: number): void {
    for (const arrival of this.recent) arrival.first += by;
  }

  /**
   * For an edge that continues the run, before its first frame. It needs no edge's clock, so a slow answer
   * cannot make a brake let go early.
   */
  takeHolds(now: number, speed: number): Late[] {
    const window = Math.floor((RATE_WINDOW_MS * (1 + RATE_TOLERANCE)) / nominalPeriod(speed));
    const open = this.recent.filter(({ at }) => at + RATE_WINDOW_MS > now);
    const holds: Late[] = [];
    while (open.length > 0) {
      const some = open.splice(0, MOST_FRAMES);
      const hold = some.map(({ first }) => Math.max(first + window, 0));
      const hold_ms = some.map(({ at }) => Math.floor(at + RATE_WINDOW_MS - now) + 1);
      holds.push({ ...this.emptyReport(), hold, hold_ms });
    }
    return holds;
  }

  /** A queue that never empties hides the quickest transit, but its length wavers. */
  private doubt(): number {
    const delays = this.recent.map(({ delay }) => delay ?? 0).sort((a, b) => a - b);
    const median = delays[delays.length >> 1] ?? 0;
    // What is beyond the brake's own doubt counts twice, as the median of a queue wavers too.
    const wavering = median + Math.max(median - QUICKEST_PATH_DOUBT_MS, 0);
    return Math.min(Math.max(wavering, MOST_DOUBT_MS / this.transits), MOST_DOUBT_MS);
  }

  private emptyReport(): Late {
    return { type: "late", request: this.request, frames: [], stamps: [] };
  }

  private noteTransit(now: number, stamp: number): number {
    // Forgetting follows two clocks that drift apart.
    if (now >= this.windowEnd) {
      this.windowEnd = now + RATE_WINDOW_MS;
      this.quickest = [Infinity, this.quickest[0]!];
    }
    this.quickest[0] = Math.min(this.quickest[0]!, now - stamp);
    this.transits++;
    return now - stamp;
  }
}
