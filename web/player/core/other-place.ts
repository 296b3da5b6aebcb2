import { FRAMES_PER_SECOND } from "./protocol.js";

// A place this near to where the student is has nothing to offer.
const SAME_PLACE_FRAMES = 3 * FRAMES_PER_SECOND;

/** A saved place that playing from here would overwrite. */
export interface Offer {
  frame: number;
  /** Saved before this lecture was opened, or by another tab or device since. */
  kind: "earlier" | "elsewhere";
}

function isNear(one: number, other: number | undefined): boolean {
  return other !== undefined && Math.abs(one - other) <= SAME_PLACE_FRAMES;
}

/** Sees to it that the student hears of a saved place before this page saves over it. */
export class OtherPlace {
  private noted?: Offer;
  /** The student has begun from this place or turned it down, and is not asked about it again. */
  private settled?: number;
  /** The place that was on offer when they chose, which alone may be saved over. */
  private consent?: number;
  /** They have asked to save here, whatever is stored. */
  private insisting = false;

  constructor(private readonly lectureFrames: number) {}

  offerAt(position: number): Offer | undefined {
    return this.noted && !isNear(this.noted.frame, position) ? this.noted : undefined;
  }

  /** The start and the end of a lecture are no places to go back to. */
  note(frame: number, kind: Offer["kind"]): void {
    const worthIt = frame > 0 && frame < this.lectureFrames && frame !== this.settled;
    this.noted = worthIt ? { frame, kind } : undefined;
  }

  settle(frame = this.noted?.frame): void {
    this.settled = frame ?? this.settled;
    this.noted = undefined;
  }

  onChoice(): void {
    this.consent = this.noted?.frame ?? this.consent;
  }

  insist(): void {
    this.insisting = true;
  }

  /** The student may now go on somewhere else. */
  onPaused(): void {
    this.insisting = false;
  }

  /** This page owns the position, so any that it meets from now on is news. */
  onSaved(): void {
    this.consent = undefined;
    this.insisting = false;
  }

  /** For a student at `position`. If not, `stored` is on offer. */
  mayReplace(stored: number, position: number): boolean {
    this.note(stored, this.noted?.frame === stored ? this.noted.kind : "elsewhere");
    return this.insisting || isNear(stored, this.consent) || !this.offerAt(position);
  }
}
