import type { Environment } from "./environment.js";
import { Backoff, RateLimit } from "./pacing.js";
import { PlayLog } from "./play-log.js";
import { GLANCE_FRAMES, type KeptPlace, type Message, type Save } from "./protocol.js";
import { QUORUM_RETRY_MS, RECOVERY_MS, SAVE_GAP_MS, SAVE_INTERVAL_MS } from "./timing.js";

/** What makes one player's viewings a single writer to the store, and so never rivals. */
export interface Device {
  /** The first viewing's, as an edge gave it. */
  id?: number;
  lastSequence: number;
  /** The kept place from which it continues, until its own is stored. */
  from?: number;
  /** Its acknowledged position, which begins as the stored place from which it continued. */
  stored?: number;
  /** It continued from a place that is no glance. */
  inherits?: boolean;
  played?: PlayLog;
}

export type Clocks = Pick<Environment, "now" | "wallTime" | "random">;

export interface SaverOptions {
  device: Device;
  client?: number;
  /** The untrimmed one that is shown. */
  recording?: number;
  /** The same device's, from which it goes on with no press. */
  earlier?: Saver;
  stamp?: Stamp;
  playing: () => boolean;
  /** Of the kept place at that frame. */
  isGlance?: (frame: number) => boolean;
  /** An edge has named the other viewings' places. */
  onPlaces?: (places: KeptPlace[], ownIsFirst: boolean) => void;
}

/** By both clocks, as the steady one may stand still while the device sleeps. */
interface Moment {
  at: number;
  wallTime: number;
}

/** The store's time, and when it came. */
export interface Stamp extends Moment {
  clock: number;
}

function momentOf(clocks: Clocks): Moment {
  return { at: clocks.now(), wallTime: clocks.wallTime?.() ?? 0 };
}

/** For a time that an edge has just given, if it knew any. */
export function stampOf(clock: number | undefined, clocks: Clocks): Stamp | undefined {
  return clock ? { clock, ...momentOf(clocks) } : undefined;
}

/** Keeps the latest position until the store has acknowledged it. */
export class Saver {
  epoch = 0;
  acknowledged?: number;
  unsettled?: number;
  /** This viewing's place is not the student's latest. */
  superseded = false;
  /** The student's places have been erased, so nothing is saved until the next `press`. */
  erased = false;
  /** As the latest answer said. */
  lacksQuorum = false;
  /** The edge waits for a save that names this frame. */
  interrupted?: number;
  private readonly backoff: Backoff;
  private readonly limit = new RateLimit(20, SAVE_GAP_MS);
  private rank?: number;
  private acknowledgedSequence = 0;
  private wantedAt = 0;
  /** The oldest wish that no acknowledgement has followed. */
  private waitingSince = Infinity;
  private sendAt = 0;
  private awaited = 0;
  /** The latest sequence of each position that has been sent since the acknowledged one. */
  private readonly onTheirWay = new Map<number, number>();
  /** The last sequence sent before the latest press. */
  private pressedAfter = 0;
  /** Present until a save from after that press is answered. */
  private pressedAt?: Moment;
  /** From the first save of a pause, until a seek in it once the sitting has been stored. */
  private paused?: Moment;
  private stamp?: Stamp;
  /** The latest position was wanted in the present pause. */
  private resting = false;
  private refusedInStall = false;
  /** The last sequence sent before the latest silence. */
  private stalledAfter = 0;

  constructor(
    private readonly environment: Clocks,
    private readonly options: SaverOptions,
  ) {
    this.backoff = new Backoff(environment);
    const { device, recording, earlier, stamp } = options;
    if (device.played?.recording !== recording) device.played = new PlayLog(recording);
    if (earlier) this.takeOver(earlier);
    this.stamp ??= stamp;
  }

  /** The least that can end up acknowledged: a save of an earlier frame may be on its way. */
  get secured(): number {
    return Math.min(this.stored ?? 0, ...this.onTheirWay.keys());
  }

  get device(): Device {
    return this.options.device;
  }

  get stored(): number | undefined {
    return this.device.stored;
  }

  /** As far as the player can tell, its place is a glance. */
  get glancing(): boolean {
    return !this.device.inherits && this.played.total < GLANCE_FRAMES;
  }

  /** The store lacks a quorum, by an answer that is no older than the latest stall. */
  get cannotSave(): boolean {
    return this.lacksQuorum && this.refusedInStall;
  }

  get periodicDue(): boolean {
    return this.environment.now() >= this.wantedAt + SAVE_INTERVAL_MS;
  }

  get sendDue(): boolean {
    return this.unsettled !== undefined && this.environment.now() >= this.sendAt;
  }

  /** Why the student's place is not being saved, once that is worth a word. */
  get trouble(): { kind: "unsaved" | "erased" } | undefined {
    if (this.erased) return { kind: "erased" };
    const overdue = this.environment.now() > this.waitingSince + RECOVERY_MS;
    return overdue ? { kind: "unsaved" } : undefined;
  }

  /** The student has pressed Play, which makes this place the latest. A seek does not. */
  press(): void {
    if (this.erased) this.device.played = undefined;
    this.superseded = this.erased = this.resting = false;
    this.pressedAfter = this.device.lastSequence;
    this.pressedAt = this.moment;
    this.paused = undefined;
  }

  /** The viewing has its id. Only a device's first continues `from` a kept place. */
  onBegun(id: number, from: number | undefined): void {
    const { device, isGlance } = this.options;
    if (device.id === undefined) {
      device.from = device.stored = from;
      device.inherits = from !== undefined && !isGlance?.(from);
    }
    device.id = id;
  }

  /** An edge has given the store's time, by which later saves are dated. */
  onStamp(clock: number | undefined): void {
    this.stamp = stampOf(clock, this.environment) ?? this.stamp;
  }

  /** The frames from `first` to before `end`. */
  onShown(first: number, end: number): void {
    this.played.onShown(first, end);
  }

  /** The viewing has not played since that place was acknowledged. Another may have replaced it. */
  restsAt(position: number): boolean {
    return this.resting && this.unsettled === undefined && this.acknowledged === position;
  }

  /** The student wants that place kept, even if another viewing has replaced it. */
  keep(position: number): void {
    this.resting = false;
    // It tells the save from a retry, which brings back no place that was replaced.
    if (!this.options.playing()) this.device.from ??= position;
  }

  /** Answers that were held up in a `silence` are as old as those from before it. */
  onStall(silence: boolean): void {
    this.refusedInStall = false;
    if (silence) this.stalledAfter = this.device.lastSequence;
  }

  sentSinceSilence(sequence: number): boolean {
    return sequence > this.stalledAfter;
  }

  want(position: number): void {
    if (this.erased || this.restsAt(position)) return;
    const moved = this.resting && position !== (this.unsettled ?? this.acknowledged);
    if (moved && this.pressedAt === undefined) this.paused = undefined;
    if (this.options.playing()) this.paused = undefined;
    else if (!this.resting) this.paused ??= this.moment;
    this.resting = !this.options.playing();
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
    this.awaited = ++this.device.lastSequence;
    const { awaited: sequence, unsettled: position, interrupted, epoch } = this;
    this.interrupted = undefined;
    this.onTheirWay.set(position, sequence);
    const { client, device } = this.options;
    const save = { sequence, position, interrupted, epoch, claim: this.claims, client };
    return {
      ...save,
      rank: this.rank,
      from: device.from,
      pressed_ms: this.since(this.pressedAt),
      paused_ms: this.since(this.paused),
      stamp: this.stamp?.clock ?? 0,
      stamp_ms: this.since(this.stamp),
      ...this.played.report(sequence),
    };
  }

  /** The answer to a save that is on its way will not come. */
  onLinkChanged(connected: boolean): void {
    if (this.unsettled === undefined) return;
    this.sendAt = connected ? this.environment.now() : this.backoff.afterFailure(0);
  }

  onAnswer(answer: Message<"saved" | "unsaved" | "ticket">): void {
    this.lacksQuorum = answer.type === "unsaved" && answer.reason === "no_quorum";
    this.refusedInStall ||= this.lacksQuorum && this.sentSinceSilence(answer.sequence);
    if (answer.type === "ticket") {
      this.onStamp(answer.stamp);
      // Only a page that still plays may save after an erasure of which it did not know.
      if (this.claims) this.epoch = Math.max(this.epoch, answer.epoch);
    } else if (!this.lacksQuorum && answer.sequence >= this.acknowledgedSequence) {
      this.onVerdict(answer);
    }
    if (answer.sequence !== this.awaited) return;
    this.sendAt = this.lacksQuorum
      ? this.backoff.afterFailure(QUORUM_RETRY_MS)
      : this.environment.now();
  }

  private takeOver(other: Saver): void {
    if (other.unsettled !== undefined) this.want(other.unsettled);
    const { epoch, rank, stamp, acknowledged, superseded, erased } = other;
    Object.assign(this, { epoch, rank, stamp, acknowledged, superseded, erased });
    [this.pressedAt, this.paused, this.resting] = [other.pressedAt, other.paused, other.resting];
  }

  private get moment(): Moment {
    return momentOf(this.environment);
  }

  private since(then?: Moment): number | undefined {
    if (!then) return undefined;
    const { at, wallTime } = this.moment;
    return Math.round(Math.max(at - then.at, wallTime - then.wallTime));
  }

  private get played(): PlayLog {
    return (this.device.played ??= new PlayLog(this.options.recording));
  }

  private get claims(): boolean {
    return this.pressedAt !== undefined && this.options.playing();
  }

  private onVerdict(answer: Message<"saved" | "unsaved">): void {
    const { sequence, epoch = 0, places = [] } = answer;
    const first = answer.type === "saved";
    const stored = first || answer.kept === true;
    this.options.onPlaces?.(places, first);
    if (sequence > this.pressedAfter) {
      this.pressedAt = undefined;
      this.superseded = !first;
      this.erased = !stored;
    }
    if (this.erased) this.giveUp();
    if (!stored) return;
    this.acknowledgedSequence = sequence;
    this.rank = first ? answer.rank : undefined;
    this.played.onStored(sequence);
    this.epoch = Math.max(this.epoch, epoch);
    this.device.from = undefined;
    for (const [frame, sent] of this.onTheirWay) {
      if (sent === sequence) this.acknowledged = frame;
      if (sent <= sequence) this.onTheirWay.delete(frame);
    }
    if (first) this.acknowledged = answer.position;
    this.device.stored = this.acknowledged ?? this.stored;
    if (sequence === this.awaited) this.unsettled = undefined;
    this.waitingSince = this.unsettled === undefined ? Infinity : this.environment.now();
  }
}
