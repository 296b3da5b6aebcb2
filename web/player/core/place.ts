import type { Path } from "./path.js";
import { Playhead, SLEEP_MS } from "./playhead.js";
import type { Saver } from "./saver.js";
import type { Supply } from "./supply.js";

/** What is wrong with the viewer's place, for as long as it is. */
export type PlaceTrouble = { kind: "rewound"; from: number } | { kind: "unsaved" | "erased" };

// The frames that a decoder may lose before the sound waits for it.
const DECODER_LAG = 10;

/** A display that is in sight, as of its latest refresh. */
interface Display {
  /** Its next frame, which may trail the playhead. */
  unpainted: number;
  /** Present while it waits for its decoder. */
  decoding?: { firstLag: number; holds: boolean };
  refreshedAt?: number;
}

/** Where the screen stands, and the rules that tie it to the saved position. */
export class Place {
  readonly playhead: Playhead;
  shownAny = false;
  /** The frame that belongs on the screen. */
  onScreen?: number;
  /** Where the present run of frames began. A new object marks each break. */
  cut = { frame: 0 };
  run:
    | "starting" // Its first frame is to be saved.
    | "under way"
    | "gated" = "starting"; // After a stall, the screen waits for its place to be acknowledged.
  /** Where the viewer stood before a rewind. 0 once they have gone somewhere themselves. */
  private rewoundFrom = 0;
  private display?: Display;
  private watched = true;

  constructor(
    private readonly saver: Saver,
    private readonly supply: Supply,
    path: Path,
  ) {
    this.playhead = new Playhead(path);
  }

  get gated(): boolean {
    return this.run === "gated";
  }

  /** It has no position to keep, or could keep one only by going back although nothing has failed. */
  get waived(): boolean {
    const { superseded, lacksQuorum, cannotSave, stored } = this.saver;
    const excused = this.supply.explained && !this.supply.redialling;
    return superseded || (lacksQuorum && excused) || (cannotSave && stored === undefined);
  }

  /** Where a stalled screen goes if its place cannot be saved. Nothing else sends a viewer back. */
  get wayBack(): number | undefined {
    return this.saver.superseded || this.supply.explained ? undefined : this.saver.stored;
  }

  get settled(): boolean {
    return this.waived || this.saver.secured >= this.playhead.position;
  }

  get awaitsDecoder(): boolean {
    return this.display?.decoding !== undefined;
  }

  /** The first frame that the student is still to see, or to hear if the display is hidden. */
  get unseen(): number {
    return Math.min(this.display?.unpainted ?? Infinity, this.playhead.position);
  }

  /** For a viewer who is at `position`, or has asked for it. */
  trouble(position: number): PlaceTrouble | undefined {
    if (this.rewoundFrom > position) return { kind: "rewound", from: this.rewoundFrom };
    return this.saver.trouble;
  }

  moveTo(frame: number): void {
    if (frame === this.playhead.position) return;
    this.playhead.position = frame;
    this.onScreen = undefined;
    this.rewoundFrom = 0;
    this.cut = { frame };
    this.display &&= { unpainted: frame };
  }

  /** A browser may go on refreshing a display that is out of sight, but seldom. */
  setWatched(watched: boolean): void {
    this.watched = watched;
    if (!watched) this.display = undefined;
  }

  /** Before anybody hears of the frame, as they may pause at it. */
  onPainted(frame: number): void {
    if (this.watched) this.display = { unpainted: frame + 1, decoding: this.display?.decoding };
  }

  /** After each refresh. A decoder that loses ground holds the playhead until it has caught up. */
  onRefreshed(unpainted: number, awaitsDecoder: boolean): void {
    if (!this.watched) return;
    const lag = this.playhead.position - unpainted;
    const { firstLag = lag, holds = false } = this.display?.decoding ?? {};
    const decoding = { firstLag, holds: holds || lag >= firstLag + DECODER_LAG };
    this.display = { unpainted, decoding: awaitsDecoder ? decoding : undefined };
  }

  /** For a pause or a stop. The frames that the display still owes are left for the next play. */
  stopAtPicture(): void {
    const { unseen, playhead } = this;
    if (!this.awaitsDecoder && unseen === playhead.position) return;
    playhead.position = unseen;
    this.onScreen = unseen > this.cut.frame ? unseen - 1 : undefined;
    this.display = { unpainted: unseen };
  }

  /** Passes the frames before `end` that are due. True if there was any. */
  advance(now: number, end: number): boolean {
    // A display that is not refreshed is hidden, and nothing waits for it.
    if (this.display && now > (this.display.refreshedAt ??= now) + SLEEP_MS)
      this.display = undefined;
    if (!this.playhead.advance(now, this.display?.decoding?.holds ? 0 : end)) return false;
    this.shownAny = true;
    this.onScreen = this.playhead.position - 1;
    return true;
  }

  save(position: number): void {
    // Someone who leaves before the first frame must not disturb the saved position.
    if (this.shownAny) this.saver.want(position);
  }

  /** After a failure, frames from `end` on have come. The edge `held` them if they are not new. */
  gateIfStalled(end: number, held = false): void {
    const { running, position } = this.playhead;
    if (!this.shownAny || !running || position < end || this.settled) return;
    this.run = "gated";
    this.playhead.hold();
    // The place that an interruption has named lies beyond the held frames, and must stand.
    if ((this.saver.unsettled ?? 0) <= position || !held) this.save(position);
  }

  /** Leaves a screen alone that has not passed `frame`. True if it went back. */
  rewind(frame: number): boolean {
    const { position } = this.playhead;
    const from = Math.max(this.unseen, this.rewoundFrom);
    this.save(Math.min(frame, position));
    if (frame >= position) return false;
    this.moveTo(frame);
    this.rewoundFrom = from;
    return true;
  }
}
