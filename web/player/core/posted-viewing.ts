import type { Saving } from "./departures.js";
import { type Clocks, type Device, Saver, type SaverOptions } from "./saver.js";
import { LAST_SAVE_MS } from "./timing.js";

export interface PostedViewingOptions extends SaverOptions {
  /** The kept place from which it continues. */
  from: () => number | undefined;
  /** Sends the save that is due. False if that has failed. */
  post: (saver: Saver) => Promise<boolean>;
}

/** A viewing with no WebSocket. It is told what the screen does, and posts its saves. */
export class PostedViewing implements Saving {
  readonly saver: Saver;
  /** Someone who leaves before the first frame must not disturb the saved position. */
  shownAny: boolean;
  /** Where the screen stood when it was last looked at. */
  private position?: number;
  private lastSaveBy = Infinity;

  constructor(
    private readonly clocks: Clocks,
    private readonly options: PostedViewingOptions,
  ) {
    const playing = (): boolean => this.lastSaveBy === Infinity && options.playing();
    this.saver = new Saver(clocks, { ...options, playing });
    this.position = this.saver.unsettled ?? this.saver.acknowledged;
    this.shownAny = this.position !== undefined;
  }

  get device(): Device {
    return this.options.device;
  }

  get finished(): boolean {
    const { lastSaveBy, saver } = this;
    if (lastSaveBy === Infinity) return false;
    return saver.unsettled === undefined || this.clocks.now() >= lastSaveBy;
  }

  /** The screen has played on to there. */
  onPlayed(position: number): void {
    const { position: before = position, saver } = this;
    this.position = position;
    if (position <= before) return;
    const first = !this.shownAny;
    // No edge admits it, so it takes an id of its own.
    const id = this.device.id ?? 1 + Math.floor(this.clocks.random() * (2 ** 53 - 2));
    if (first) saver.onBegun(id, this.options.from());
    this.shownAny = true;
    saver.onShown(before, position);
    if (first || saver.periodicDue) this.savePlace();
  }

  onJumped(position: number): void {
    this.position = position;
  }

  savePlace(): void {
    if (!this.shownAny || this.position === undefined) return;
    this.saver.want(this.position);
    this.tick();
  }

  /** Saves again after an erasure. */
  claimPlace(): void {
    this.saver.press();
    this.savePlace();
  }

  /** For a student who goes to another place, and may want to come back. */
  keepPlace(): void {
    if (this.position !== undefined) this.saver.keep(this.position);
  }

  stop(): void {
    this.lastSaveBy = Math.min(this.lastSaveBy, this.clocks.now() + LAST_SAVE_MS);
    this.savePlace();
  }

  abandon(): void {
    this.lastSaveBy = -Infinity;
    this.saver.giveUp();
  }

  tick(): void {
    if (this.finished || !this.saver.sendDue) return;
    // A ticket asks for the save again, and a hidden page gets few timers.
    const { lastSequence } = this.device;
    void this.options.post(this.saver).then((answered) => {
      if (answered && this.device.lastSequence > lastSequence) this.tick();
    });
  }
}
