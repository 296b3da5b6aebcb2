type Need =
  | "optional" // Video was playing before it, and goes on if it is refused.
  | "needed" // It is tried again.
  | "owed" // The same, and it may use the room that is kept for victims.
  | "sharper"; // It is only for a sharper picture. If it is refused, the buffer plays.

/** The screen holds its old place in all but "playing meanwhile". */
type Stage =
  | "asking"
  // The buffer has the video, and the request books a slot for what follows it. With no answer when
  // it is due, the buffer plays.
  | "booking"
  | "playing meanwhile" // It does so at the old speed, and a faster one still waits.
  | "refused" // It is asked again when it is due,
  | "booking refused"; // or booked again.

export interface Wish {
  /** Absent means the saved position. */
  target?: number;
  speed: number;
  need: Need;
}

/** A wish for a known frame. */
export type Move = Wish & { target: number };

/** An action that waits for the cluster. src/tools/player/jump.h has the same states. */
export interface Jump extends Wish {
  stage: Stage;
  due: number;
  /** As it was asked for. */
  rendition?: number;
  /** The frames before `target` that the player holds, and has not asked for. */
  leadIn?: Uint8Array[];
  /** It was asked for in a pause, in a larger rendition than a play has time for. */
  slow?: boolean;
}

export function isRefused({ stage }: Jump): boolean {
  return stage === "refused" || stage === "booking refused";
}

export function books({ stage }: Jump): boolean {
  return stage !== "asking" && stage !== "refused";
}
