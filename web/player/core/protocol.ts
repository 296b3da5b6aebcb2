// The messages of docs/protocol.md. Times are in milliseconds throughout the player.

export const FRAMES_PER_SECOND = 25;
export const SPEEDS = [75, 100, 125, 150, 175, 200] as const;
/** A viewing that has played fewer may be a glance. */
export const GLANCE_FRAMES = 30 * FRAMES_PER_SECOND;
export const NORMAL_SPEED = 100;
export const STANDARD_RENDITION = 0;
/** An edge takes a longer one for a malformed message. */
export const LONGEST_DURATION_MS = 24 * 3600 * 1000;

export function nominalPeriod(speed: number): number {
  return 1000 / ((FRAMES_PER_SECOND * speed) / 100);
}

/** Where one of the student's viewings stands in the store. */
export interface KeptPlace {
  frame: number;
  viewing: number;
  /** It has played only briefly, and continued from no place that has played for longer. */
  glance?: boolean;
  /** In the answer to `start`: the student has played on from it to there, without a gap. */
  played_to?: number;
}

/** What the screen has done since the viewing's last such report. */
export interface Seen {
  /** Where the last run that was reported ended. */
  after?: number;
  /** For each in turn, its first frame and the one after its last. */
  runs?: number[];
  starts_ms?: number[];
  freezes_ms?: number[];
}

export interface Save {
  sequence: number;
  position: number;
  /** The frame of the `interrupted` that this answers. */
  interrupted?: number;
  /** Of the student's latest erasure, as far as the player knows, or 0. */
  epoch: number;
  /** The student has pressed play, is still playing, and has had no acknowledgement since. */
  claim: boolean;
  /** Of the latest answer, if that was `saved`. */
  rank?: number;
  /** The frame of the kept place from which the viewing continued, and which it replaces. */
  from?: number;
  /** Names the browser, so that its many viewings push out only its own places. */
  client?: number;
  /** Since the press of play, until a save is stored. */
  pressed_ms?: number;
  /** It is not to be gathered with routine saves. */
  awaited?: boolean;
  seen?: Seen;
  /** Since the viewing last played. */
  paused_ms?: number;
  /** The store's time in the latest admission or ticket, or 0. */
  stamp?: number;
  /** Since that came. */
  stamp_ms?: number;
  /** How many frames the viewing has shown in all. */
  played?: number;
  /** Of those that are not stored yet: for each run, its first frame and the one after its last. */
  runs?: number[];
  /** The one whose frames those are. */
  untrimmed_recording?: number;
}

export interface Play {
  lecture: number;
  speed: number;
  reason: "start" | "seek" | "recover" | "handover";
  frame?: number;
  rendition?: number;
  switching?: boolean;
  lead_in?: boolean;
  reports?: boolean;
  few_beats?: boolean;
  recording?: number;
  viewing?: number;
  device?: number;
  feed?: boolean;
  after_failure?: boolean;
  within_ms?: number;
  patience_ms?: number;
  book?: boolean;
  stream?: number;
  save?: Save;
  acknowledged?: number;
  due_in_ms?: number;
  pass?: string;
  waited_ms?: number;
  /** In a recovery: the edge whose silence is the only sign of a failure. */
  silent?: string;
  turned_away?: boolean;
  skip_glances?: boolean;
}

/** Each of these frames arrived as if it had left at its stamp and taken the quickest path. */
export interface Late {
  type: "late";
  request: number;
  frames: number[];
  stamps: number[];
  worst_ms?: number;
  /** In a run's first report: how long ago the last two of a loss were sent, the older first. */
  losses_ms?: number[];
  /** Before a play that continues a run: no frame from each of these on may leave for that long. */
  hold?: number[];
  hold_ms?: number[];
}

export type PlayerMessage =
  | Late
  | { type: "hurry"; ms: number }
  | ({ type: "play"; request: number } & Play)
  | ({ type: "save" } & Save)
  | { type: "halt"; before?: number }
  | { type: "stand_by"; lecture: number }
  | { type: "beat" };

export interface Route {
  speed: number;
  frames: number;
  bands: { start: number; edges: string[] }[];
  /** For when all of a band's edges fail together. */
  fallbacks?: string[];
  /** A viewer whose band does not begin with the `sender` runs to the `shelter`, in another zone. */
  sender?: string;
  shelter?: string;
  /** Of many more stretches than `bands` could name. Where the two differ, these stand. */
  owners?: { prefix: string; suffix: string; names: string; steps: number[] };
}

/** What an edge has found out about the last few seconds of an edge, which may be itself. */
export type EdgeHealth = "sound" | "failed";

export type RefusalReason =
  | "edge_full"
  | "no_slot"
  | "no_quorum"
  | "too_many_requests"
  | "not_found"
  | "forbidden"
  | "replaced"
  | "no_media";

/** What has happened, if `edge_full` or `no_slot` only tells what to do. Edges may know more. */
export type Cause = "no_stream_server" | "slow_stream_server" | "no_library" | "draining";

/** Asking again cannot help. */
export function isFinal(reason: string): boolean {
  return reason === "not_found" || reason === "forbidden" || reason === "replaced";
}

export type EdgeMessage =
  | {
      type: "admitted";
      /** The player should keep a connection to this edge's successor. */
      standby?: boolean;
      seen?: boolean;
      request: number;
      frame: number;
      frames: number;
      viewing: number;
      due_in_ms?: number;
      pass?: string;
      stamp?: number;
      /** A stamp for saves. */
      clock?: number;
    }
  | { type: "pass"; pass: string; standby?: boolean }
  | { type: "company"; wait_ms?: number }
  | {
      type: "refused";
      request: number;
      reason: RefusalReason;
      retry_ms: number;
      short_of?: string;
      cause?: Cause;
      /** The whole cluster is full, so no other edge is worth asking. */
      everywhere?: boolean;
      /** For a victim: an edge that may have room if the route's have none. */
      also_try?: string;
    }
  | {
      type: "saved";
      sequence: number;
      position: number;
      epoch: number;
      rank?: number;
      places?: KeptPlace[];
    }
  | {
      type: "unsaved";
      sequence: number;
      reason: "no_quorum" | "superseded";
      /** It is stored below another viewing's place. If not, `superseded` means erased. */
      kept?: boolean;
      /** With `no_quorum`: of this edge, and of the one that a recovery has named as silent. */
      edge?: EdgeHealth;
      silent?: EdgeHealth;
      epoch?: number;
      places?: KeptPlace[];
    }
  | { type: "ticket"; sequence: number; epoch: number; stamp?: number }
  | { type: "interrupted"; frame: number }
  | { type: "rewound"; frame: number }
  | { type: "detached"; reason: string; retry_ms: number; short_of?: string }
  | { type: "handover"; edge: string; stream?: number; frame?: number; due_in_ms?: number }
  | { type: "error"; code: string; message: string }
  | ({ type: "route" } & Route)
  | { type: "source"; server: string }
  | { type: "ask_again" }
  | { type: "overloaded" }
  | { type: "ended" }
  | { type: "beat" };

export type Message<Type extends EdgeMessage["type"]> = Extract<EdgeMessage, { type: Type }>;

export interface Frames {
  type: "frames";
  leadIn: boolean;
  shared: boolean;
  rendition: number;
  first: number;
  stream: number;
  period: number;
  payloads: Uint8Array[];
  /** When it was due to leave, on the edge's clock. */
  stamp?: number;
  /** It is off its stream's schedule. */
  apart: boolean;
}

export function bytesOf(frames: Frames | undefined): number {
  return frames?.payloads.reduce((sum, { length }) => sum + length, 0) ?? 0;
}

const HEADER_BYTES = 20;
const [SHARED, STAMPED, APART] = [1, 2, 4];

function renditionIn(header: DataView): number {
  return header.getUint8(1) >> 4;
}

/** A payload is a view of its message, and so knows its rendition. */
export function renditionOf(payload: Uint8Array): number {
  return renditionIn(new DataView(payload.buffer));
}

/** Throws if the message is malformed. */
export function decode(data: string | ArrayBuffer): EdgeMessage | Frames {
  if (typeof data === "string") {
    const message = JSON.parse(data) as EdgeMessage;
    if (typeof message.type !== "string") throw new TypeError("a message needs a type");
    return message;
  }
  const view = new DataView(data);
  const kind = view.getUint8(0);
  if (kind !== 1 && kind !== 2) throw new RangeError(`unknown kind of frames: ${kind}`);
  const payloads = [];
  const flags = view.getUint8(1);
  const stamp = flags & STAMPED ? Number(view.getBigUint64(HEADER_BYTES, true)) : undefined;
  let offset = HEADER_BYTES + (stamp === undefined ? 0 : 8);
  for (let left = view.getUint16(2, true); left > 0; left--) {
    const size = view.getUint32(offset, true);
    payloads.push(new Uint8Array(data, offset + 4, size));
    offset += 4 + size;
  }
  return {
    type: "frames",
    leadIn: kind === 2,
    shared: (flags & SHARED) !== 0,
    apart: (flags & APART) !== 0,
    stamp,
    rendition: renditionIn(view),
    first: view.getUint32(4, true),
    stream: Number(view.getBigUint64(8, true)),
    period: view.getUint32(16, true) / 1000,
    payloads,
  };
}
