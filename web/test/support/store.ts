// One student's kept places in one lecture, as docs/protocol.md has an edge answer for them.

import type { EdgeMessage, KeptPlace, Save } from "../../player/core/protocol.js";

export const PHONE = -1;

export class Store {
  /** The latest first. */
  places: (KeptPlace & { sequence: number })[] = [];
  /** The frames that saves have named as played. */
  readonly played = new Set<number>();
  /** When the first place was last played. */
  private firstAt = 0;
  private erasedAt = 0;

  /** Its clock counts milliseconds. */
  constructor(private readonly clock: () => number) {}

  get frames(): number[] {
    return this.places.map(({ frame }) => frame);
  }

  /** As `start` gives them. */
  get offered(): KeptPlace[] {
    return this.places.map((place) => {
      let end = place.frame;
      while (this.played.has(end)) end++;
      return end > place.frame ? { ...place, played_to: end } : place;
    });
  }

  /** Where a play with no frame continues. */
  continuation(skipsGlances = false): number | undefined {
    return (this.places.find(({ glance }) => skipsGlances && !glance) ?? this.places[0])?.frame;
  }

  frameOf(viewing: number): number | undefined {
    return this.places.find((place) => place.viewing === viewing)?.frame;
  }

  /** Another device has pressed Play, perhaps to continue `from` a place, and has got to `frame`. */
  saveElsewhere(frame: number, { from = NaN, viewing = PHONE, glance = false } = {}): void {
    const others = this.places.filter((place) => place.viewing !== viewing && place.frame !== from);
    this.places = [{ frame, viewing, sequence: 0, glance }, ...others];
    this.firstAt = this.clock();
  }

  erase(): void {
    this.places = [];
    this.played.clear();
    this.erasedAt = this.clock();
  }

  /**
   * With `outplayed`, another device has always pressed Play later. The viewing `beganAt` that frame
   * on this connection.
   */
  save(viewing: number, save: Save, outplayed: boolean, beganAt?: number): EdgeMessage {
    const { sequence, position, claim, from = beganAt, runs = [] } = save;
    const { stamp = 0, stamp_ms = 0, pressed_ms = Infinity, paused_ms = 0 } = save;
    const written = stamp + stamp_ms;
    const epoch = this.erasedAt;
    const ticket = { type: "ticket", sequence, epoch, stamp: this.clock() + 1 } as const;
    const own = this.places.find((place) => place.viewing === viewing);
    if (!own && Math.max(save.epoch, written - pressed_ms) < epoch)
      return claim ? ticket : { type: "unsaved", sequence, reason: "superseded" };
    for (let run = 0; run < runs.length; run += 2)
      for (let frame = runs[run]!; frame < runs[run + 1]!; frame++) this.played.add(frame);
    const replaced = claim || !own ? from : undefined;
    const places = this.places.filter((place) => place !== own && place.frame !== replaced);
    const overtakes = pressed_ms !== Infinity && written - paused_ms > this.firstAt;
    const first = !outplayed && (overtakes || !this.places[0] || this.places[0] !== places[0]);
    const place = own && own.sequence > sequence ? own : { frame: position, viewing, sequence };
    this.places = first ? [place, ...places] : [...places, place];
    if (first) this.firstAt = this.clock() - paused_ms;
    if (first) return { type: "saved", sequence, position, epoch, places };
    if (claim && !outplayed) return ticket;
    return { type: "unsaved", sequence, reason: "superseded", kept: true, epoch, places };
  }
}
