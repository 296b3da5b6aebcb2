import type { Environment } from "./environment.js";
import { Backoff, RateLimit } from "./pacing.js";
import type { Message, Save, Stored } from "./protocol.js";
import { QUORUM_RETRY_MS, RECOVERY_MS, SAVE_GAP_MS, SAVE_INTERVAL_MS } from "./timing.js";

/** What makes one player's viewings a single writer to the store, and so never rivals. */
export interface Device {
  /** The first viewing's, as an edge gave it. */
  id?: number;
  lastSequence: number;
}

export interface SaverOptions {
  device: Device;
  playing: () => boolean;
  /** Asked before another device's position is taken over. False leaves it as it is. */
  mayReplace?: (position: number) => boolean;
  /** An edge has named the stored save. */
  onStored?: (stored: Stored) => void;
}

/** Keeps the latest position until the store has acknowledged it. */
export class Saver {
  epoch = 0;
  acknowledged?: number;
  acknowledgedSequence = 0;
  unsettled?: number;
  /** Another device owns the position, so nothing is saved until the next `press`. */
  superseded = false;
  /** What that device has saved. */
  elsewhere?: number;
  /** As the latest answer said. */
  lacksQuorum = false;
  /** The edge waits for a save that names this frame. */
  interrupted?: number;
  private readonly backoff: Backoff;
  private readonly limit = new RateLimit(20, SAVE_GAP_MS);
  private wantedAt = 0;
  /** The oldest wish that no acknowledgement has followed. */
  private waitingSince = Infinity;
  private sendAt = 0;
  private awaited = 0;
  /** The latest sequence of each position that has been sent since the acknowledged one. */
  private readonly onTheirWay = new Map<number, number>();
  /** The last sequence sent before the latest press, until a later save is acknowledged. */
  private pressedAfter?: number;
  private replaces?: number;

  constructor(
    private readonly environment: Environment,
    private readonly options: SaverOptions,
  ) {
    this.backoff = new Backoff(environment);
  }

  /** The least that can end up acknowledged: a save of an earlier frame may be on its way. */
  get secured(): number {
    return Math.min(this.acknowledged ?? 0, ...this.onTheirWay.keys());
  }

  get periodicDue(): boolean {
    return this.environment.now() >= this.wantedAt + SAVE_INTERVAL_MS;
  }

  get sendDue(): boolean {
    return this.unsettled !== undefined && this.environment.now() >= this.sendAt;
  }

  get overdue(): boolean {
    return this.environment.now() > this.waitingSince + RECOVERY_MS;
  }

  /** The student has asked this page to play, which entitles it to the position. */
  press(): void {
    this.superseded = false;
    this.elsewhere = undefined;
    this.pressedAfter = this.options.device.lastSequence;
  }

  /** The student knows of this stored save. If they are playing, a later pause may replace it. */
  passOver(version: number | undefined): void {
    if (this.claims) this.replaces = version;
  }

  want(position: number): void {
    if (this.superseded) return;
    this.unsettled = position;
    this.wantedAt = this.sendAt = this.environment.now();
    this.waitingSince = Math.min(this.waitingSince, this.wantedAt);
    this.awaited = 0;
  }

  giveUp(): void {
    this.unsettled = undefined;
    this.waitingSince = Infinity;
  }

  /** A failure makes all its victims save at once, and they would stay in step for good. */
  fallOutOfStep(): void {
    this.wantedAt -= this.environment.random() * RECOVERY_MS;
  }

  /** The save to send now, if there is one and saves have not come too thickly. */
  take(): Save | undefined {
    const now = this.environment.now();
    if (this.unsettled === undefined || !this.limit.take(now)) return undefined;
    this.sendAt = now + RECOVERY_MS;
    this.awaited = ++this.options.device.lastSequence;
    const { awaited: sequence, unsettled: position, interrupted, epoch } = this;
    this.interrupted = undefined;
    this.onTheirWay.set(position, sequence);
    const save = { sequence, position, interrupted, epoch, claim: this.claims };
    return save.claim || !this.replaces ? save : { ...save, replaces: this.replaces };
  }

  /** The answer to a save that is on its way will not come. */
  onLinkChanged(connected: boolean): void {
    if (this.unsettled === undefined) return;
    this.sendAt = connected ? this.environment.now() : this.backoff.afterFailure(0);
  }

  onAnswer(answer: Message<"saved" | "unsaved" | "ticket">): void {
    this.lacksQuorum = answer.type === "unsaved" && answer.reason === "no_quorum";
    if (answer.type === "saved") return this.onSaved(answer);
    if (answer.version) this.options.onStored?.(answer);
    if (answer.type === "ticket") {
      // A page that has stopped playing leaves the ticket unused, and saves without claiming.
      if (this.claims) this.takeUp(answer);
    } else if (answer.reason === "superseded" && answer.sequence > (this.pressedAfter ?? 0)) {
      this.giveWay(answer.position);
    }
    if (answer.sequence !== this.awaited) return;
    this.sendAt = this.lacksQuorum
      ? this.backoff.afterFailure(QUORUM_RETRY_MS)
      : this.environment.now();
  }

  private get claims(): boolean {
    return this.pressedAfter !== undefined && !this.superseded && this.options.playing();
  }

  private onSaved({ sequence, position, epoch }: Message<"saved">): void {
    if (sequence < this.acknowledgedSequence) return;
    this.acknowledgedSequence = sequence;
    this.acknowledged = position;
    for (const [frame, sent] of this.onTheirWay)
      if (sent <= sequence) this.onTheirWay.delete(frame);
    this.epoch = Math.max(this.epoch, epoch);
    if (sequence > (this.pressedAfter ?? 0)) this.pressedAfter = this.replaces = undefined;
    if (sequence === this.awaited) this.unsettled = undefined;
    this.waitingSince = this.unsettled === undefined ? Infinity : this.environment.now();
  }

  private takeUp({ epoch, position }: Message<"ticket">): void {
    if (position !== undefined && this.options.mayReplace?.(position) === false) {
      return this.giveWay(position);
    }
    this.epoch = Math.max(this.epoch, epoch);
  }

  private giveWay(position: number | undefined): void {
    this.superseded = true;
    this.elsewhere = position;
    this.giveUp();
  }
}
