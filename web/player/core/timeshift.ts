// When a player with a time-shift buffer needs the cluster: the rules of src/merging/timeshift, which
// gives the reasons. test/timeshift-cases.csv holds both to the same answers.

import { nominalPeriod } from "./protocol.js";

export const RESERVE_MS = 3000;
const LEAST_USEFUL_WAIT_MS = 5000;
const PAUSED_PATIENCE_MS = 3_600_000;
export const LEAST_PATIENCE_MS = 1;

export interface BufferState {
  capacity: number;
  /** Frames from `oldest` up to `end` are in memory. */
  oldest: number;
  end: number;
  /** The next frame to show, after the action. */
  screen: number;
  lectureFrames: number;
  speed: number;
  paused: boolean;
  /** A stream is arriving, or has been asked for. */
  fed: boolean;
  shared: boolean;
  /** The edge's advice, which overrules that: leave the stream only with video for this wait. */
  waitForCompany?: number;
}

export type FeedOrder =
  { kind: "keep" | "halt" | "restart" } | { kind: "extend"; patience: number };

function holdsScreen({ capacity, oldest, end, screen }: BufferState): boolean {
  return capacity > 0 && screen >= oldest && screen <= end;
}

function playingPatience({ end, screen, speed }: BufferState): number {
  return Math.max((end - screen) * nominalPeriod(speed) - RESERVE_MS, LEAST_PATIENCE_MS);
}

function seeksCompany(state: BufferState): boolean {
  const { shared, waitForCompany } = state;
  return waitForCompany === undefined ? !shared : playingPatience(state) >= waitForCompany;
}

/** The last fifth stays behind the screen, for a rewind. */
export function isFull({ capacity, end, screen }: BufferState): boolean {
  return capacity > 0 && end - screen >= capacity - Math.floor(capacity / 5);
}

/** How long the frame at `end` can wait. */
export function patience(state: BufferState): number {
  return state.paused ? PAUSED_PATIENCE_MS : playingPatience(state);
}

/** After the viewer's pause, resume or seek. Unless it says "restart", the buffer absorbs it. */
export function afterAction(state: BufferState): FeedOrder {
  if (!holdsScreen(state)) {
    if (!state.paused) return { kind: "restart" };
    return { kind: state.fed ? "halt" : "keep" };
  }
  if (state.fed && seeksCompany(state) && patience(state) >= LEAST_USEFUL_WAIT_MS) {
    return { kind: "halt" };
  }
  return keepBetweenMarks(state, false);
}

/** As frames arrive and are shown. Leaving a fast stream would take a slot that nobody has booked. */
export function afterProgress(state: BufferState): FeedOrder {
  return keepBetweenMarks(state, !state.paused);
}

function keepBetweenMarks(state: BufferState, fillsLastFifth: boolean): FeedOrder {
  if (!holdsScreen(state) || state.end >= state.lectureFrames) return { kind: "keep" };
  const ahead = state.end - state.screen;
  const full = fillsLastFifth ? ahead >= state.capacity : isFull(state);
  if (state.fed) return { kind: full ? "halt" : "keep" };
  if (ahead > 3 * Math.floor(state.capacity / 5)) return { kind: "keep" };
  return { kind: "extend", patience: patience(state) };
}
