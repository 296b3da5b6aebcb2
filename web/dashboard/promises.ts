import type { Counts, Moment, Status } from "./api.js";
import { count, share } from "./format.js";

export interface Indicator {
  promise: string;
  /** Absent where the figure is no verdict. */
  verdict?: "fine" | "check" | "unknown";
  evidence: string;
}

const WINDOW_SECONDS = 60;
const FRAMES_PER_SECOND = 25;
const SERVING = ["up", "full", "draining", "sick", "probation"];
const SHORTAGES = [
  ["refused_slots", "stream slots"],
  ["refused_processor", "processor time"],
  ["refused_link", "bandwidth"],
  ["refused_ceiling", "edge.capacity"],
] as const;

function lastMinute(history: Moment[]): Moment[] {
  const now = history.at(-1)?.time ?? 0;
  return history.filter(({ time }) => now - time <= WINDOW_SECONDS);
}

/** What the edges counted in the last minute of `history`. */
function gainsIn(history: Moment[]): (name: keyof Counts) => number {
  const last = history.at(-1);
  const [first] = lastMinute(history);
  return (name) => (last?.[name] ?? 0) - (first?.[name] ?? 0);
}

/** All refusals, and then their causes, which add up to that. */
function refusals(gain: (name: keyof Counts) => number): { total: number; text: string } {
  const named = SHORTAGES.filter(([name]) => gain(name) > 0);
  const short = named.reduce((sum, [name]) => sum + gain(name), 0);
  // One who is let go before their first frame counts only under the shortage.
  const total = Math.max(gain("refused"), short);
  const causes = named.map(([name, what]) => `${count(gain(name))} for want of ${what}`);
  if (total > short) {
    causes.push(`${count(total - short)} with no shortage, as when an edge drains or a node fails`);
  }
  return { total, text: `${count(total)} refused${total > 0 ? `: ${causes.join(", ")}` : ""}` };
}

/** Why counts of 0 would prove nothing, if that is so. */
function blindness(history: Moment[], status: Status): string | undefined {
  const unheard = status.unheard_edges;
  if (unheard.length > 3) return `${count(unheard.length)} edges do not report`;
  if (unheard.length > 0) return `no report from ${unheard.join(", ")}`;
  const edges = status.nodes.filter(({ role, state }) => role === "edge" && state !== "down");
  if (edges.length === 0) return "no edge reports";
  if (lastMinute(history).some((moment) => moment.unheard_edges > 0)) {
    return "an edge was silent for part of the minute";
  }
  const seconds = Math.round(status.totals.time - (history[0] ?? status.totals).time);
  return seconds < WINDOW_SECONDS ? `this director knows only the last ${seconds} s` : undefined;
}

/** Whether no edge or no stream server serves. The director's troubles say which. */
function isOut({ nodes }: Status): boolean {
  const serves = (wanted: string): boolean =>
    nodes.some(({ role, state }) => role === wanted && SERVING.includes(state));
  // A director that has only just begun has heard of nobody.
  return nodes.length > 0 && !(serves("stream") && serves("edge"));
}

/** A few viewers' own networks are always slow, which is no fault of the cluster. */
function areManyHeldUp({ held_up = 0, receiving }: Moment): boolean {
  return held_up >= Math.max(20, 0.05 * receiving);
}

/**
 * A frame that leaves 50 ms late breaks no promise, and any rush has a few. A stall that costs an
 * edge's viewers the rate makes about one in a hundred of their minute's frames late.
 */
function areManyLate(history: Moment[], late: number): boolean {
  const viewers = Math.max(0, ...lastMinute(history).map(({ receiving }) => receiving));
  return late > 0.001 * viewers * FRAMES_PER_SECOND * WINDOW_SECONDS;
}

/** Sets the last minute against each promise. `status` is absent if the director does not answer. */
export function indicators(history: Moment[], status: Status | undefined): Indicator[] {
  const gain = gainsIn(history);
  const said = (name: keyof Counts): string => count(gain(name));
  const blind = status && blindness(history, status);
  const judge = (promise: string, faults: number, evidence: string): Indicator => {
    if (!status) return { promise, verdict: "unknown", evidence: "no report" };
    if (faults > 0) return { promise, verdict: "check", evidence };
    return { promise, verdict: blind ? "unknown" : "fine", evidence: blind ?? evidence };
  };
  // Viewers who get nothing cause no late frame, and were interrupted only once.
  const outage = status && isOut(status) && "nobody can get frames";
  const starved =
    gain("unfed") > 0 ? `viewers were left without frames ${said("unfed")} times` : outage;
  const breaks = [
    gain("interrupted") > 0 && `${said("interrupted")} interruptions`,
    gain("recovered") > 0 && `${said("recovered")} requests to go on after a failure`,
    starved,
  ].filter(Boolean);
  const totals = status?.totals;
  const isLate = areManyLate(history, gain("late_frames")) || (totals && areManyHeldUp(totals));
  const lateness = [
    totals?.held_up && `${share(totals.held_up, totals.receiving)} of viewers are losing it now`,
    `${said("late_frames")} frames left late`,
  ].filter(Boolean);
  const refused = refusals(gain);
  const busiest = status?.lectures[0];
  return [
    judge("Order", breaks.length, breaks.join(", ") || "no viewer interrupted"),
    starved ? judge("Rate", 1, starved) : judge("Rate", isLate ? 1 : 0, lateness.join(", ")),
    outage
      ? judge("Start", 1, outage)
      : judge(
          "Start",
          gain("slow_starts") + refused.total,
          `${said("admitted")} admitted, ${said("slow_starts")} slowly; ${refused.text}`,
        ),
    status?.saving === false
      ? judge("Resume", 1, "places are not being saved")
      : judge(
          "Resume",
          gain("unsaved"),
          `${said("saved")} positions saved, ${said("unsaved")} not`,
        ),
    {
      promise: "Fraction",
      evidence: busiest
        ? `${share(busiest.streams, busiest.receiving)} on lecture ${busiest.lecture}, the busiest`
        : "no lecture is reported as playing",
    },
  ];
}
