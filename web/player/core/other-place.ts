import { FRAMES_PER_SECOND } from "./protocol.js";

// A place this near to where the student is has nothing to offer.
const SAME_PLACE_FRAMES = 3 * FRAMES_PER_SECOND;
/** A student needs this long to take in an offer. */
export const READING_MS = 800;
/** A screen that goes this long without a refresh is not being shown. */
export const LONGEST_REFRESH_MS = 500;

/** A saved place that playing from here would overwrite. */
export interface Offer {
  frame: number;
  /** Saved before this lecture was opened, or by another tab or device since. */
  kind: "earlier" | "elsewhere";
}

function isNear(one: number, other: number | undefined): boolean {
  return other !== undefined && Math.abs(one - other) <= SAME_PLACE_FRAMES;
}

/** What the student can see. */
export interface Sight {
  /** The offer is known to be in sight. */
  place?: boolean;
  /** The offer's line and its two buttons, which count only for a press on themselves. */
  line?: boolean;
  choices?: boolean;
  /** The word that another device is saving, with the button that takes the position back. */
  takeover?: boolean;
}

/** Where a choice is made: on a part of the offer, or else about the `place`. */
export type OfferPart = "place" | "line" | "choices";

/** When some words have been in the student's sight for long enough, without a break. */
class Reading {
  private readAt = Infinity;
  private seenAt = -Infinity;

  /** A hidden frame is told nothing, so only a refresh can complete a reading. */
  note(now: number, inSight = false): void {
    if (this.doneBy(now)) return;
    if (now > this.seenAt + LONGEST_REFRESH_MS) this.readAt = now + READING_MS;
    this.seenAt = inSight ? now : -Infinity;
  }

  doneBy(time: number): boolean {
    return this.readAt <= Math.min(time, this.seenAt);
  }
}

/**
 * Decides whether this page may save over a place. That takes a choice which began after the place
 * had been on the screen long enough to read. So each choice comes with the time at which it `began`.
 */
export class OtherPlace {
  private noted?: Offer & { readings: Record<OfferPart, Reading> };
  /** The student has begun from this place or turned it down, and is not asked about it again. */
  private settled?: number;
  /** The place that was on offer when they chose, which alone may be saved over. */
  private consent?: number;
  private takeover = new Reading();
  /** They have asked to save here, whatever is stored. */
  private insisting = false;

  constructor(private readonly lectureFrames: number) {}

  offerAt(position: number): Offer | undefined {
    const { noted } = this;
    if (!noted || isNear(noted.frame, position)) return undefined;
    return { frame: noted.frame, kind: noted.kind };
  }

  note(frame: number, kind: Offer["kind"]): void {
    const unread = { place: new Reading(), line: new Reading(), choices: new Reading() };
    const readings = this.noted?.frame === frame ? this.noted.readings : unread;
    this.noted = this.isWorthOffering(frame) ? { frame, kind, readings } : undefined;
  }

  /** Call at each refresh of the screen, and when the player is out of sight. */
  onSight(now: number, sight: Sight): void {
    for (const [part, reading] of Object.entries(this.noted?.readings ?? {}))
      reading.note(now, sight[part as OfferPart]);
    this.takeover.note(now, sight.takeover);
  }

  /** The student is at this place, so it is theirs to leave. */
  settle(frame = this.noted?.frame): void {
    this.settled = frame ?? this.settled;
    this.noted = undefined;
  }

  /** The student plays from where they are. False if they cannot have known of the other place. */
  choose(began: number, part: OfferPart = "place"): boolean {
    const { noted } = this;
    if (!noted?.readings.place.doneBy(began) && !noted?.readings[part].doneBy(began)) return false;
    this.consent = noted.frame;
    return true;
  }

  /** They go to the place on offer, which loses nothing. */
  accept(): void {
    this.consent = this.noted?.frame ?? this.consent;
    this.settle();
  }

  decline(began: number, part?: OfferPart): void {
    if (this.choose(began, part)) this.settle();
  }

  mayInsist(began: number): boolean {
    return this.takeover.doneBy(began);
  }

  insist(began: number): void {
    this.insisting = this.mayInsist(began);
    this.takeover = new Reading();
    if (this.insisting) this.settle();
  }

  /** The student may now go on somewhere else. */
  onPaused(): void {
    this.insisting = false;
  }

  /** This page owns the position, so any that it meets from now on is news. */
  onSaved(): void {
    this.consent = this.settled = undefined;
    this.insisting = false;
    this.takeover = new Reading();
  }

  /** For a student at `position`. If not, `stored` is on offer. */
  mayReplace(stored: number, position: number): boolean {
    this.note(stored, this.noted?.frame === stored ? this.noted.kind : "elsewhere");
    return this.needsNoAsking(stored, position);
  }

  needsNoAsking(stored: number, position: number): boolean {
    const chosen = this.insisting || isNear(stored, this.consent);
    return chosen || isNear(stored, position) || !this.isWorthOffering(stored);
  }

  /** The start and the end of a lecture are no places to go back to. */
  private isWorthOffering(frame: number): boolean {
    return frame > 0 && frame < this.lectureFrames && frame !== this.settled;
  }
}
