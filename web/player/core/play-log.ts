import type { Save } from "./protocol.js";

const MOST_RUNS = 32;

type Run = [first: number, end: number];

/** What a viewing has played: how much in all, and which frames the store does not know of yet. */
export class PlayLog {
  total = 0;
  private reported: Run[] = [];
  private reportedIn = 0;
  private fresh: Run[] = [];

  /** It is of one untrimmed recording. */
  constructor(readonly recording?: number) {}

  /** The frames from `first` to before `end`. */
  onShown(first: number, end: number): void {
    this.total += end - first;
    const last = this.fresh.at(-1);
    if (last?.[1] === first) last[1] = end;
    else this.fresh = joined([...this.fresh, [first, end]]);
  }

  /** For the save with that sequence. */
  report(sequence: number): Pick<Save, "played" | "runs" | "untrimmed_recording"> {
    this.reported = joined([...this.reported, ...this.fresh.splice(0)]);
    this.reportedIn = sequence;
    const runs = this.reported.flat();
    return {
      played: this.total,
      runs: runs.length > 0 ? runs : undefined,
      untrimmed_recording: this.recording,
    };
  }

  onStored(sequence: number): void {
    if (sequence >= this.reportedIn) this.reported = [];
  }
}

/** Rising, and not touching. Of more than a save holds, the shortest are given up. */
function joined(runs: Run[]): Run[] {
  const whole: Run[] = [];
  for (const [first, end] of runs.sort(([a], [b]) => a - b)) {
    const last = whole.at(-1);
    if (last && first <= last[1]) last[1] = Math.max(last[1], end);
    else whole.push([first, end]);
  }
  const longest = [...whole].sort((a, b) => b[1] - b[0] - (a[1] - a[0])).slice(0, MOST_RUNS);
  return whole.filter((run) => longest.includes(run));
}
