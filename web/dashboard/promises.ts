import type { BusyLecture, Counts, Moment } from "./api.js";
import { count, share } from "./format.js";

export interface Indicator {
  promise: string;
  /** Absent where the figure is no verdict. */
  fine?: boolean;
  evidence: string;
}

const WINDOW_SECONDS = 60;

/** What the edges counted in the last minute of `history`, set against each promise. */
export function indicators(history: Moment[], busiest: BusyLecture | undefined): Indicator[] {
  const last = history.at(-1);
  const first = history.find((moment) => last && last.time - moment.time <= WINDOW_SECONDS);
  if (!first || !last) return [];
  const gain = (name: keyof Counts): number => last[name] - first[name];
  const said = (name: keyof Counts): string => count(gain(name));
  return [
    {
      promise: "Order",
      fine: gain("interrupted") === 0,
      evidence: `${said("interrupted")} viewers interrupted`,
    },
    {
      promise: "Rate",
      fine: gain("late_frames") === 0,
      evidence: `${said("late_frames")} frames left late`,
    },
    {
      promise: "Start",
      fine: gain("slow_starts") + gain("refused") === 0,
      evidence: `${said("admitted")} admitted, ${said("slow_starts")} slowly; ${said("refused")} refused`,
    },
    {
      promise: "Resume",
      fine: gain("unsaved") === 0,
      evidence: `${said("saved")} positions saved, ${said("unsaved")} not`,
    },
    {
      promise: "Fraction",
      evidence: busiest
        ? `${share(busiest.streams, busiest.receiving)} on lecture ${busiest.lecture}, the busiest`
        : "no lecture is playing",
    },
  ];
}
