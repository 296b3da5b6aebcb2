// One student's kept places in one lecture, as docs/protocol.md has an edge answer for them.

import type { EdgeMessage, KeptPlace, Save } from "../../player/core/protocol.js";

export const PHONE = -1;

export class Store {
  /** The latest first. */
  places: (KeptPlace & { sequence: number })[] = [];
  /** A claim needs a later epoch than this, or it gets a ticket. */
  private epoch = 2;
  private erased = false;

  get frames(): number[] {
    return this.places.map(({ frame }) => frame);
  }

  frameOf(viewing: number): number | undefined {
    return this.places.find((place) => place.viewing === viewing)?.frame;
  }

  /** Another device has pressed Play, perhaps to continue `from` a place, and has got to `frame`. */
  saveElsewhere(frame: number, { from = NaN, viewing = PHONE } = {}): void {
    const others = this.places.filter((place) => place.viewing !== viewing && place.frame !== from);
    this.places = [{ frame, viewing, sequence: 0 }, ...others];
    this.epoch += 10;
  }

  erase(): void {
    this.places = [];
    this.erased = true;
    this.epoch += 10;
  }

  /** With `outplayed`, another device has always pressed Play later. */
  save(viewing: number, save: Save, outplayed: boolean): EdgeMessage {
    const { sequence, position, claim, from } = save;
    const own = this.places.find((place) => place.viewing === viewing);
    if (this.erased && !own && !claim) return { type: "unsaved", sequence, reason: "superseded" };
    const replaced = claim || !own ? from : undefined;
    const places = this.places.filter((place) => place !== own && place.frame !== replaced);
    const [latest] = this.places;
    const isFirst = !outplayed && (latest ? latest !== places[0] : !this.erased);
    const first = isFirst || (claim && !outplayed);
    const epoch = this.epoch + 1;
    if (first && !isFirst && save.epoch < epoch) return { type: "ticket", sequence, epoch };
    const place = own && own.sequence > sequence ? own : { frame: position, viewing, sequence };
    this.places = first ? [place, ...places] : [...places, place];
    if (first) return { type: "saved", sequence, position, epoch, places };
    return { type: "unsaved", sequence, reason: "superseded", kept: true, places };
  }
}
