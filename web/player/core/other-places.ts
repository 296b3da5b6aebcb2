import { FRAMES_PER_SECOND, GLANCE_FRAMES, type KeptPlace } from "./protocol.js";

// Places this near to each other are one to a student.
const SAME_PLACE_FRAMES = 3 * FRAMES_PER_SECOND;
const MOST_OFFERS = 4;

export interface Offer extends KeptPlace {
  /** Another tab or device has saved it since this one last played. */
  later: boolean;
  /** The student has watched past it, or put it away on an earlier visit. */
  stale: boolean;
}

/** What the store keeps of the student's viewings, as an edge last told it. */
export class OtherPlaces {
  private ownWasFirst = false;
  private overtaken = false;

  private readonly stale = new Set<number>();

  /** `kept` has the latest first. `putAway` names viewings. */
  constructor(
    private readonly lecture: { first: number; frames: number },
    public kept: KeptPlace[],
    putAway: number[] = [],
  ) {
    // A glance at a later moment does not mean that the student has watched that far.
    let reached: number | undefined;
    for (const [index, { frame, viewing, glance, played_to = frame }] of kept.entries()) {
      const passed =
        frame < (reached ?? 0) && played_to >= Math.min(reached!, frame + GLANCE_FRAMES);
      if (passed || (index > 0 && putAway.includes(viewing))) this.stale.add(viewing);
      if (!glance) reached ??= frame;
    }
  }

  /** The page's next viewing has not been first yet, so nobody can have overtaken it. */
  leaveViewing(): void {
    this.ownWasFirst = this.overtaken = false;
  }

  learn(kept: KeptPlace[], ownIsFirst: boolean): void {
    this.kept = kept;
    if (!ownIsFirst && kept[0]) this.stale.delete(kept[0].viewing);
    this.ownWasFirst ||= ownIsFirst;
    this.overtaken = this.ownWasFirst && !ownIsFirst;
  }

  /** For a student at `position`, in the viewing `own`, which is to replace the place `from`. */
  offers(position: number, own?: number, from?: number): Offer[] {
    const offers: Offer[] = [];
    for (const [index, place] of this.kept.entries()) {
      const { frame, viewing } = place;
      if (viewing === own || frame === from) continue;
      // The start and the end of a lecture are no places to go back to.
      if (frame === 0 || frame < this.lecture.first || frame >= this.lecture.frames) continue;
      const taken = [position, ...offers.map((offer) => offer.frame)];
      if (taken.every((other) => Math.abs(frame - other) > SAME_PLACE_FRAMES))
        offers.push({
          ...place,
          later: this.overtaken && index === 0,
          stale: this.stale.has(viewing),
        });
    }
    // A fifth place is a glance.
    return offers.length > MOST_OFFERS ? offers.filter(({ glance }) => !glance) : offers;
  }
}
