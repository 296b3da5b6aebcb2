import type { Saving } from "./departures.js";
import type { Environment } from "./environment.js";
import { Feed, type FeedListener, type Loss, type Notice } from "./feed.js";
import { type BufferLimits, FrameBuffer } from "./frame-buffer.js";
import { books, isRefused, type Jump, type Move, type Wish } from "./jump.js";
import { Ladder, type Rendition } from "./ladder.js";
import { Backoff } from "./pacing.js";
import { Place, type PlaceTrouble } from "./place.js";
import type { Playhead } from "./playhead.js";
import {
  type Cause,
  bytesOf,
  type EdgeHealth,
  type Frames,
  isFinal,
  type Message,
  nominalPeriod,
  type Play,
  renditionOf,
} from "./protocol.js";
import type { Refusal } from "./requester.js";
import type { Routes } from "./routes.js";
import { type Device, Saver, type SaverOptions } from "./saver.js";
import { ScreenLog } from "./screen-log.js";
import { Supply } from "./supply.js";
import {
  afterAction,
  afterProgress,
  type BufferState,
  isFull,
  LEAST_PATIENCE_MS,
  patience,
  RESERVE_MS,
} from "./timeshift.js";
import {
  EDGE_BEAT_MS,
  LAST_SAVE_MS,
  LEAST_VIDEO_IN_AN_OUTAGE_MS,
  PROVEN_SERVICE_MS,
  QUIET_SPELL_MS,
  RECOVERY_MS,
  REQUEST_GAP_MS,
  SAVE_INTERVAL_MS,
  SHOW_BY_MS,
  SILENCE_MS,
  STANDING_REACH_MS,
} from "./timing.js";

/** What the viewer may need to be told. */
export type Trouble = { kind: "refused"; reason: Refusal; retrying: boolean; cause?: Cause };

export interface ViewingOptions extends Omit<SaverOptions, "playing"> {
  lecture: {
    id: number;
    frames: number;
    key_interval: number;
    recording?: number;
    renditions?: Rendition[];
  };
  /** Absent means the saved position, which is probably `near`. */
  frame?: number;
  near: number;
  /** The lecture's first frame, if a trim has moved that. */
  first?: number;
  /** The kept place from which it continues, if that may not be where it starts. */
  from?: () => number | undefined;
  /** When the student asked to play, if that was before now. */
  actedAt?: number;
  /** With no `frame`: the saved position is the latest place that is no glance. */
  skipsGlances?: boolean;
  /** Sends the save that is due over HTTP. False if that has failed. */
  post?: (saver: Saver) => Promise<boolean>;
  speed: number;
  limits: BufferLimits;
  /** That of the viewing which the student has just left, and so their place in the cluster. */
  feed?: Feed;
  /** If its frames still flow, a refusal hands it back, with those that have come meanwhile. */
  handBack?: (feed: Feed, missed: Frames[]) => void;
  /** What the page has learnt of its link. */
  ladder?: Ladder;
  /** Frames of a paused picture that is sharper than the buffer's. */
  still?: () => FrameBuffer | undefined;
  /** False hangs up while it is paused and has nothing to save. */
  mayStayConnected?: () => boolean;
  onTrouble: (trouble: Trouble) => void;
}

/**
 * One lecture, from play until its last save is settled. It decides what the feed asks for, what
 * the screen does and what is saved. Call `tick` often, and after every action and socket event.
 */
export class Viewing implements FeedListener, Saving {
  readonly buffer: FrameBuffer;
  readonly place: Place;
  readonly playhead: Playhead;
  feed: Feed;
  readonly saver: Saver;
  readonly ladder: Ladder;
  /** 0 until it is admitted. */
  id = 0;
  /** A larger rendition has been refused, so none is asked for until the next admission. */
  cramped = false;
  private readonly backoff: Backoff;
  private playingSpeed: number;
  /** Nothing is owed at a faster one, so the cluster must say yes to that first. */
  private grantedSpeed: number;
  private jump?: Jump;
  /** No request of the player's own accord before this, */
  private askAt = -Infinity;
  /** except to save. A pause, seek or stop does that at once. */
  private connectAt = -Infinity;
  private saveAloneAt = -Infinity;
  private admittedAt = 0;
  /** The latest of this run. */
  private framesAt = Infinity;
  private actedAt: number;
  /** What the student has asked for. */
  private mode:
    | "playing"
    | "paused"
    | "owed picture" // A paused seek has had none, which is fetched once the place is saved.
    | "stopped" = "playing";
  private lastSaveBy = Infinity;
  private readonly supply = new Supply();
  private readonly log = new ScreenLog();
  /** While interrupted, the frames before this one still come. */
  private heldUntil = 0;
  /** Of the viewing that left this one its feed. */
  private missed: Frames[] = [];
  private leftSilentEdgeAt = -Infinity;
  /** When it asked for a smaller rendition, until that comes. */
  private shrinkingSince = Infinity;
  /** No WebSocket can take its saves, and HTTP has not failed since that showed. */
  private posts = false;

  constructor(
    private readonly environment: Environment,
    private readonly routes: Routes,
    private readonly options: ViewingOptions,
  ) {
    const { lecture, frame, speed, limits } = options;
    this.buffer = new FrameBuffer(lecture.key_interval, limits);
    this.feed = options.feed ?? new Feed(environment, routes, lecture.frames, this);
    this.feed.listener = this;
    this.saver = new Saver(environment, { ...options, playing: () => !this.paused });
    if (!options.earlier) this.saver.press();
    this.place = new Place(this.saver, this.supply, routes.path);
    this.ladder =
      options.ladder ?? new Ladder(lecture.renditions ?? [], lecture.key_interval, routes.path);
    this.playhead = this.place.playhead;
    this.backoff = new Backoff(environment);
    this.playingSpeed = this.grantedSpeed = speed;
    this.actedAt = options.actedAt ?? environment.now();
    this.log.onAction(this.actedAt);
    if (this.device.id === undefined)
      this.device.stored = frame === undefined ? undefined : options.from?.();
    this.askJump({ target: frame, speed, need: "needed" });
  }

  get position(): number {
    return this.jump ? (this.jump.target ?? this.options.near) : this.playhead.position;
  }

  get speed(): number {
    return this.jump?.speed ?? this.playingSpeed;
  }

  /** An action waits for the cluster, or for its next try. */
  get jumping(): boolean {
    return this.jump !== undefined;
  }

  get awaitsAnswer(): boolean {
    return this.jump !== undefined && !isRefused(this.jump);
  }

  private get booking(): (Jump & Move) | undefined {
    return this.jump && books(this.jump) ? (this.jump as Jump & Move) : undefined;
  }

  /** Absent for the saved position. */
  get jumpTarget(): number | undefined {
    return this.jump?.target;
  }

  /** The frame that belongs on the screen, or will when the jump is admitted. */
  get pictured(): number {
    const { position } = this;
    return position === this.playhead.position ? (this.place.onScreen ?? position) : position;
  }

  /** That frame is on its way. */
  get awaitsPicture(): boolean {
    return this.awaitsAnswer || (this.feed.flowing && this.feed.reception.owesFirstFrame);
  }

  /** A stream is arriving, or has been asked for. */
  get fed(): boolean {
    return this.feed.flowing || this.supply.lost || this.supply.patient;
  }

  get wouldStall(): boolean {
    const ahead = (this.buffer.end - this.playhead.position) * nominalPeriod(this.playingSpeed);
    return !this.paused && ahead <= RECOVERY_MS;
  }

  get ended(): boolean {
    return this.position >= this.options.lecture.frames;
  }

  /** Or stopped. */
  get paused(): boolean {
    return this.mode !== "playing";
  }

  get stopped(): boolean {
    return this.mode === "stopped";
  }

  get shownAny(): boolean {
    return this.place.shownAny;
  }

  get lecture(): number {
    return this.options.lecture.id;
  }

  get device(): Device {
    return this.options.device;
  }

  get resting(): boolean {
    const idle = this.paused && !this.jump && this.saver.unsettled === undefined;
    return idle && this.options.mayStayConnected?.() === false;
  }

  /** It is about to make no request that the cluster owes it. */
  private get standsIdle(): boolean {
    const waits = this.paused || (this.jump?.need === "needed" && isRefused(this.jump));
    return waits && this.id !== 0 && !this.stopped && !this.ended && !this.supply.lost;
  }

  get placeTrouble(): PlaceTrouble | undefined {
    return this.place.trouble(this.position);
  }

  /** The next tick closes its connections, and is its last. */
  get finished(): boolean {
    if (!this.stopped) return false;
    const late = this.environment.now() >= this.lastSaveBy;
    return late || this.saver.unsettled === undefined;
  }

  pause(): void {
    if (this.paused) return;
    this.mode = "paused";
    this.log.onRest(this.environment.now());
    this.connectAt = -Infinity;
    this.stopAtPicture();
    const waits = this.awaitsAnswer || (this.jump && this.id === 0);
    if (waits && !this.booking) return this.savePlace();
    this.move(this.position, this.speed, true);
  }

  resume(): void {
    if (!this.paused || this.stopped) return;
    this.mode = "playing";
    this.saver.press();
    this.actedAt = this.environment.now();
    this.log.onAction(this.actedAt);
    const { jump, position: target, speed } = this;
    if (jump) return isRefused(jump) || jump.slow ? this.askJump(jump) : undefined;
    const sharper = this.options.still?.() && this.canShow(target) && this.goOn(target, speed);
    if (sharper) this.askJump({ target, speed, need: "sharper" });
    else this.move(target, speed, false);
  }

  seek(frame: number): void {
    this.connectAt = -Infinity;
    this.actedAt = this.environment.now();
    this.log.onAction(this.actedAt);
    const target = Math.min(Math.max(frame, 0), this.options.lecture.frames);
    // A paused viewer still wants to see where they are.
    if (this.paused && target < this.options.lecture.frames && !this.canShow(target)) {
      this.askJump({ target, speed: this.speed, need: "needed" });
      return this.savePlace();
    }
    this.move(target, this.speed, !this.paused);
    if (this.paused && !this.ended) this.place.onScreen = target;
  }

  setSpeed(speed: number, actedAt = this.environment.now()): void {
    if (speed === this.speed) return;
    this.actedAt = Math.max(this.actedAt, actedAt);
    this.log.onAction(this.environment.now());
    if (this.jump && !this.booking) this.askJump({ ...this.jump, speed });
    else this.move(this.position, speed, !this.paused);
    if (this.awaitsAnswer) this.feed.reckonFrom(this.actedAt);
  }

  /** After the ladder's rungs have changed. As after a seek, a refusal leaves the old video playing. */
  refetch(): void {
    this.buffer.outdated = true;
    this.cramped = false;
    this.actedAt = this.environment.now();
    this.log.onAction(this.actedAt);
    if (this.jump && !this.booking) return this.askJump(this.jump);
    if (this.paused) return;
    this.stopAtPicture();
    this.move(this.position, this.speed, true);
  }

  /** Saves again after an erasure, and leaves the frames as they are. */
  claimPlace(): void {
    this.saver.press();
    this.place.save(this.position);
  }

  /** For a student who goes to another place, and may want to come back. */
  keepPlace(): void {
    this.saver.keep(this.position);
    if (this.paused) this.place.save(this.position);
  }

  /** For a page that may be about to vanish. */
  savePlace(): void {
    const { acknowledged, unsettled } = this.saver;
    // Another device may have continued from a pause, whose place would then come back.
    if (this.paused && unsettled === undefined && acknowledged === this.position) return;
    this.log.urgent = true;
    this.place.save(this.position);
  }

  stop(halts = true): void {
    if (this.stopped) return;
    this.connectAt = -Infinity;
    this.stopAtPicture();
    // First, so that the save is dated as a pause is.
    this.mode = "stopped";
    this.savePlace();
    this.playhead.position = this.position;
    this.playhead.hold();
    if (halts) this.halt();
    this.jump = undefined;
    this.place.run = "starting";
    this.lastSaveBy = this.environment.now() + LAST_SAVE_MS;
  }

  /**
   * Stops, and leaves its feed to the next viewing. The last save goes on by another connection.
   * A shared stream frees no slot for that viewing, so it flows on in case there is none.
   */
  bequeathFeed(): Feed {
    const { feed, supply } = this;
    feed.endRedial();
    const steady = !this.paused && !this.jump && !supply.victim && !supply.patient;
    this.stop(!(steady && feed.reception.shared && !feed.asking));
    if (feed.edge !== undefined && this.saver.sendDue) this.sendSave();
    this.feed = new Feed(this.environment, this.routes, this.options.lecture.frames, this);
    this.saver.onLinkChanged(true);
    return feed;
  }

  /** Undoes `bequeathFeed`. */
  takeBackFeed(feed: Feed, missed: Frames[]): void {
    this.feed.close();
    this.feed = feed;
    feed.listener = this;
    this.mode = "playing";
    // The display has followed another viewing meanwhile, and would begin the old run again.
    this.place.cut = { frame: this.playhead.position };
    this.saver.press();
    this.saver.onLinkChanged(true);
    for (const frames of missed) this.onFrames(frames);
    this.runScreen();
  }

  /** Gives up the last save too. */
  abandon(): void {
    this.stop();
    this.saver.giveUp();
  }

  tick(): void {
    const now = this.environment.now();
    if (this.paused) this.log.onRest(now);
    else this.log.onTick(now);
    if (this.finished) return this.feed.close();
    if (this.resting) {
      this.halt();
      return this.feed.close();
    }
    if (this.place.gated) this.tryGate();
    this.advanceScreen();
    // A pause can come before the first frame of a run has been shown.
    if (this.paused && !this.jump && !this.ended) this.place.onScreen ??= this.position;
    this.feed.advance();
    if (this.playhead.moving && (this.saver.periodicDue || this.placeIsOutdated()))
      this.place.save(this.standingPlace());
    if (this.jump?.stage === "booking" && now >= this.jump.due) this.useBuffer(this.booking!);
    if (now >= this.actedAt + SHOW_BY_MS) this.playMeanwhile();
    if (now >= this.shrinkingSince + SILENCE_MS) this.leaveBacklog();
    if (!this.jump) {
      if (!this.stopped && now >= this.askAt) this.keepFed();
    } else if (!this.paused && isRefused(this.jump) && now >= this.jump.due) {
      if (this.booking) this.beginJump(this.booking);
      else this.askJump(this.jump);
    }
    if (this.saver.sendDue) this.sendSave();
    if (this.standsIdle) this.feed.reclaimPlace(this.position, !this.paused);
    this.feed.advance();
    const asksAgain = this.jump ? !this.paused : this.supply.lost || this.askAt > now;
    if (!asksAgain && !this.feed.asking) this.feed.stopAskingAgain();
  }

  identity(): Play {
    const { id: lecture, recording } = this.options.lecture;
    const play = {
      lecture,
      recording: recording || undefined,
      speed: this.playingSpeed,
      rendition: this.rendition(),
      waited_ms: this.log.waited(this.environment.now()),
      acknowledged: this.saver.stored,
    };
    if (this.id !== 0) return { ...play, reason: "seek", viewing: this.id };
    const skip_glances = this.options.skipsGlances || undefined;
    return { ...play, reason: "start", device: this.device.id, skip_glances };
  }

  timeToCarry(rendition: number): number {
    return this.ladder.keyFrameTime(rendition);
  }

  onAdmitted(play: Play, admitted: Message<"admitted">): void {
    if (this.id === 0) this.onBegun(play, admitted);
    this.saver.onStamp(admitted.clock);
    this.missed = [];
    this.posts = false;
    // After a switch the old frames stay until the new ones can take their place.
    if (play.feed === false || play.switching) return;
    this.supply.regain();
    this.backoff.onAdmitted();
    this.cramped = false;
    this.askAt = -Infinity;
    this.admittedAt = this.environment.now();
    if (play.silent !== undefined) this.leftSilentEdgeAt = this.admittedAt;
    this.framesAt = Infinity;
    this.grantedSpeed = play.speed;
    if (this.booking) return this.onBooked(this.booking, admitted.frame);
    if (this.jump && this.buffer.outdated) this.buffer.clear();
    this.buffer.continueFrom(admitted.frame);
    if (!this.jump) return;
    if (this.jump.leadIn) {
      this.buffer.continueFrom(admitted.frame - this.jump.leadIn.length);
      this.buffer.append(this.jump.leadIn, admitted.frame);
    }
    this.jump = undefined;
    this.buffer.outdated = false;
    this.supply.reset();
    this.place.run = "starting";
    this.playingSpeed = play.speed;
    this.place.moveTo(admitted.frame);
    if (this.ended) this.mode = "paused";
    if (!this.paused) return this.runScreen();
    this.place.save(admitted.frame);
  }

  onRefused(reason: Refusal, retry: number, cause?: Cause): void {
    const { saver, options, environment } = this;
    const mayPost = options.post !== undefined && !environment.tokenRefused;
    this.posts = mayPost && (reason === "unreachable" || reason === "replaced");
    // The request may have carried a save.
    if (this.posts && saver.unsettled !== saver.acknowledged) saver.onLinkChanged(true);
    const full = reason === "no_slot" || reason === "edge_full";
    const shrinks = full && this.awaitsAnswer && this.outgrowsPlace(this.jump?.rendition);
    if (full && !shrinks && this.id === 0 && this.feed.flowing && !this.paused)
      return this.handBack(reason);
    this.cramped ||= shrinks;
    if (this.booking && this.awaitsAnswer) {
      // The booking took the place of any request that had no answer yet.
      if (!this.feed.flowing) this.supply.endPatience();
      if (isFinal(reason) || (!full && this.booking.speed <= this.grantedSpeed))
        return this.useBuffer(this.booking);
    }
    if (isFinal(reason) && this.playsFromBuffer()) {
      this.halt();
      this.supply.miss();
      this.connectAt = this.backoff.afterFailure(SAVE_INTERVAL_MS);
      return;
    }
    if (isFinal(reason)) {
      if (reason !== "replaced" && this.jump?.need === "optional") this.jump = undefined;
      // The place outlasts a closing, but only an edge that has admitted the viewing can still save it.
      if (this.posts || (this.feed.edge !== undefined && !this.stopped)) this.stop();
      else this.abandon();
      if (this.posts) this.connectAt = this.backoff.afterFailure(SAVE_INTERVAL_MS);
      return this.options.onTrouble({ kind: "refused", reason, retrying: false });
    }
    if (this.jump?.need === "sharper") {
      const { position, speed } = this;
      this.jump = undefined;
      return this.move(position, speed, false);
    }
    // A victim may use room that was refused to a request from before the failure showed.
    const { jump } = this;
    const victimSince = jump
      ? jump.need === "needed" && this.supply.interrupted
      : this.supply.patient && this.askAt === -Infinity && this.feed.lacksSoundEdge;
    if (jump && victimSince) jump.need = "owed";
    // A faster speed is dropped from a resume too, as the viewer's place is booked at the old one.
    const resumes =
      jump && jump.need !== "optional" && this.awaitsAnswer && !this.paused && this.id !== 0;
    const slows = resumes && jump.speed > this.grantedSpeed;
    if (slows) jump.speed = this.grantedSpeed;
    const outage =
      reason === "unreachable" ? !this.environment.tokenRefused : cause === "no_stream_server";
    const retryAt = this.backoff.afterFailure(
      victimSince || slows || shrinks ? REQUEST_GAP_MS : retry,
      outage,
    );
    // The old video is no better off with no edge in reach, so the student's wish stands.
    const stands = reason === "unreachable" && !this.booking;
    const retrying = this.jump?.need !== "optional" || this.paused || stands;
    if (!this.jump || !this.awaitsAnswer) {
      this.supply.endPatience();
      this.waitUntil(retryAt);
      if (this.supply.lost && reason !== "unreachable" && !this.feed.mayRevive) this.saveAlone();
    } else if (this.paused && this.id !== 0) {
      // The place must still be saved. While slots are short, the picture can wait for the resume.
      this.waitUntil(retryAt);
      this.move(this.position, this.speed, false);
      if (reason !== "no_slot" && reason !== "no_media") this.owePicture();
    } else if (retrying) {
      if (this.jump.need === "optional") this.jump.need = "needed";
      this.jump.stage = books(this.jump) ? "booking refused" : "refused";
      this.jump.due = retryAt;
      // The screen will not go back to whatever is still flowing.
      this.halt();
    } else {
      this.jump = undefined;
      if (!this.place.gated && !this.playhead.running) this.runScreen();
    }
    this.options.onTrouble({
      kind: "refused",
      reason,
      retrying: retrying && !slows && !(shrinks && this.buffer.outdated),
      ...(cause && { cause }),
    });
  }

  private handBack(reason: Refusal): void {
    this.stop(false);
    this.options.handBack?.(this.bequeathFeed(), this.missed);
    this.options.onTrouble({ kind: "refused", reason, retrying: false });
  }

  onFrames(frames: Frames, leadIn?: Frames): void {
    if (this.id === 0) return void this.missed.push(frames);
    this.advanceScreen();
    const { playhead } = this;
    this.buffer.continueFrom((leadIn ?? frames).first);
    if (leadIn) this.buffer.append(leadIn.payloads, this.place.unseen);
    // Frames with no key frame cannot be decoded. A seek is sure to bring a lead-in.
    if (!this.jump && playhead.position < this.buffer.oldest) return this.startAgain(0);
    if (this.environment.now() >= this.admittedAt + PROVEN_SERVICE_MS) this.backoff.reset();
    // Whatever the edge has said meanwhile, a node may have failed and come back.
    const afterSilence = this.framesAt < this.environment.now() - EDGE_BEAT_MS - SILENCE_MS;
    this.framesAt = this.environment.now();
    const held = this.supply.interrupted && frames.first + frames.payloads.length <= this.heldUntil;
    if (afterSilence && !this.supply.interrupted) {
      this.saver.onStall(true);
      // So that the edge can clear itself.
      if (this.feed.edge !== undefined) this.supply.noteSilence(this.feed.edge);
    }
    if ((this.supply.interrupted && !held) || afterSilence)
      this.place.gateIfStalled(this.buffer.end, held);
    const atOnce =
      !this.supply.patient && (leadIn ?? frames).first === this.buffer.keyBefore(frames.first);
    this.supply.onFrames(held);
    const keepsUp = isFull(this.bufferState(playhead.position));
    playhead.noteArrival(this.environment.now(), frames.first, frames.period, keepsUp);
    // A booking's answer comes too late to ask for a frame that has been pushed out meanwhile.
    const sought =
      this.booking && this.booking.stage !== "playing meanwhile" ? this.booking.target : Infinity;
    this.buffer.append(frames.payloads, Math.min(this.place.unseen, sought));
    // A stream that was opened for a paused viewer's picture has done its job.
    const previewed = this.paused && !this.jump && frames.first === playhead.position;
    const full = afterProgress(this.bufferState(playhead.position)).kind === "halt";
    const now = this.environment.now();
    if (previewed && atOnce)
      this.ladder.noteBurst(bytesOf(frames) + bytesOf(leadIn), now - this.admittedAt);
    if (previewed || (full && !this.jump)) return this.halt();
    const lead = playhead.leadOf(frames.first, now);
    this.feed.noteShortfall(playhead.moving ? playhead.shortfall(lead) : 0);
    const better = this.ladder.afterFrames(now, frames, this.playingSpeed, lead);
    if (!this.ladder.isBanned(now, frames.rendition)) this.shrinkingSince = Infinity;
    if (better === undefined || this.jump || held) return;
    if (this.ladder.isBanned(now, frames.rendition))
      this.shrinkingSince = Math.min(this.shrinkingSince, now);
    this.feed.switchTo(better);
  }

  onRevived(): void {
    if (this.id === 0) return;
    const { jump, playhead } = this;
    // The edge may have been frozen, so a stalled screen still waits for an acknowledgement.
    if (this.supply.lost) this.framesAt = -Infinity;
    this.supply.regain();
    if (jump && (jump.target !== playhead.position || jump.speed !== this.playingSpeed)) return;
    if (jump && this.buffer.outdated) return;
    this.feed.withdraw();
    this.jump = undefined;
    if (jump && !this.paused) this.runScreen();
  }

  onLost({ edge, sign, letGo, retry = 0 }: Loss): void {
    if (this.id === 0) return;
    this.heldUntil = 0;
    if (this.feed.reception.owesFirstFrame) return this.startAgain(retry);
    // The next edge has fallen silent too, so it is a key frame that takes the link so long.
    const now = this.environment.now();
    const again = sign === "silence" && now < this.leftSilentEdgeAt + QUIET_SPELL_MS;
    if (again && this.ladder.giveUp(now, this.feed.reception.rendition))
      this.shrinkingSince = -Infinity;
    // A viewer who was waiting for a stream to pass has no companions, and can simply ask again
    // while they have time to wait.
    const ahead = (this.buffer.end - this.playhead.position) * nominalPeriod(this.playingSpeed);
    const waits = this.supply.patient && (this.paused || ahead > RESERVE_MS + STANDING_REACH_MS);
    if (!this.supply.interrupted) this.saver.onStall(true);
    if (letGo && !this.supply.interrupted) this.supply.explain(edge, this.environment.now());
    if (waits) this.supply.reset();
    else this.supply.lose(edge, sign);
    if (waits && this.playhead.running) this.saveAsVictim();
    this.waitUntil(this.backoff.afterFailure(retry));
  }

  onOverloaded(edge: string): void {
    this.supply.explain(edge, this.environment.now() + QUIET_SPELL_MS);
  }

  onHealth(edge: string, health: EdgeHealth | undefined, sequence: number): void {
    if (this.saver.sentSinceSilence(sequence))
      this.supply.judge(edge, health, this.environment.now());
  }

  onClosed(edge: string): void {
    this.supply.onClosed(edge);
  }

  onRedialled(rejected: boolean): void {
    if (!this.supply.redialling) return;
    this.supply.endRedial(rejected);
    if (rejected && !this.jump && !this.place.settled) this.tryGate();
  }

  onNotice(notice: Notice): void {
    if (this.id === 0 && (notice.type === "interrupted" || notice.type === "rewound"))
      return this.feed.abandonFrames();
    if (notice.type === "interrupted") {
      const { owesFirstFrame, next } = this.feed.reception;
      // A first frame that the edge holds still comes on time.
      if (owesFirstFrame && notice.frame <= next) return this.startAgain(0);
      // It has nothing to save, and its companions must not wait for it.
      if (this.saver.restsAt(this.position) && !owesFirstFrame) return this.standAside();
      if (!this.supply.interrupted) this.saver.onStall(false);
      this.supply.interrupt();
      this.saver.interrupted = this.heldUntil = notice.frame;
      return this.saveAsVictim();
    }
    if (notice.type === "rewound") return this.onRewound(notice.frame);
    if (notice.type === "ask_again") return this.endWait();
    // It answers a save of the viewing that had the feed before.
    if (notice.sequence > this.device.lastSequence) return;
    this.saver.onAnswer(notice);
    if (notice.type === "unsaved") {
      const runsOut = this.place.gated || this.stallAhead() !== undefined;
      const edge = this.supply.hearOfSilent(notice.silent, runsOut, this.environment.now());
      if (edge !== undefined) this.feed.redial(edge);
    }
    if (!this.supply.lost || this.jump || !this.saver.cannotSave) return;
    // A recovery that is still to be admitted would wait as long again for the same answer.
    this.place.gateIfStalled(this.buffer.end);
    if (this.place.gated) this.feed.withdraw();
  }

  onLinkChanged(): void {
    this.saver.onLinkChanged(this.feed.edge !== undefined);
  }

  onPlaceTaken(): void {
    if (this.jump && isRefused(this.jump)) this.jump.due = this.environment.now();
  }

  private onBegun(play: Play, { viewing, frame }: Message<"admitted">): void {
    const { device, from, first = 0 } = this.options;
    // The store's latest place may be newer than the page's.
    const continues = play.frame === undefined;
    // A lecture that is new to the student, or finished, begins at its first frame.
    if (continues) device.stored = frame > first ? frame : undefined;
    this.saver.onBegun(viewing, continues ? device.stored : from?.());
    this.id = viewing;
  }

  /** The screen goes on once its place is acknowledged, or goes back if the store cannot do that. */
  private tryGate(): void {
    if (!this.place.settled) {
      const { wayBack } = this.place;
      if (!this.saver.cannotSave || wayBack === undefined || this.paused) return;
      this.rewind(wayBack);
      if (!this.canShow(this.playhead.position)) this.leaveStream();
    }
    this.place.run = "starting";
    if (!this.jump) this.runScreen();
  }

  private onRewound(frame: number): void {
    if (this.paused) return this.standAside();
    const { wayBack } = this.place;
    // The edge takes any recovery for a victim's. The next one brings no save, and goes on.
    if (wayBack === undefined) return this.leaveStream();
    // The edge may not know of an acknowledgement that came from another.
    this.buffer.continueFrom(frame);
    this.rewind(Math.min(frame, wayBack));
    if (frame > wayBack) this.leaveStream();
  }

  /** A paused viewing leaves a recovery to those who play. */
  private standAside(): void {
    if (this.feed.reception.owesFirstFrame && !this.canShow(this.pictured)) this.owePicture();
    this.feed.abandonFrames();
    this.supply.reset();
  }

  /** Unlike a seek, a recovery finds companions and is not refused for newcomers. */
  private leaveStream(): void {
    const { position } = this.playhead;
    if (!this.canShow(position)) this.buffer.continueFrom(position);
    this.feed.abandonFrames();
    this.supply.goBack();
  }

  private owePicture(): void {
    if (this.mode === "paused") this.mode = "owed picture";
  }

  private stopAtPicture(): void {
    if ((!this.jump || this.playhead.running) && !this.ended) this.place.stopAtPicture();
    this.followScreen();
  }

  /** A frame is owed, and the buffer has it. A faster speed or a sharper picture can wait. */
  private playMeanwhile(): void {
    const { playhead } = this;
    if (!this.awaitsAnswer || this.paused || playhead.running) return;
    const { target, speed, need } = this.jump!;
    if (target === undefined || (need !== "sharper" && this.booking?.due !== Infinity)) return;
    if (need !== "optional" || target !== playhead.position) {
      // The resume or the seek is made at the old speed, which leaves only a change of speed.
      const slower: Move = {
        target,
        speed: Math.min(speed, this.grantedSpeed),
        need: need === "optional" ? need : "needed",
      };
      const end = this.buffer.endFrom(target, RESERVE_MS / nominalPeriod(speed));
      if (end === undefined) return;
      const { booking } = this;
      if (booking) {
        // It stands, as its answer may be on its way.
        this.feed.abandonFrames();
        this.supply.reset();
        this.buffer.recall(target, end - target);
        this.absorb(slower);
        this.jump = { ...booking, need: "optional" };
      } else {
        this.useBuffer(slower);
        if (speed > slower.speed) this.move(target, speed, true);
      }
    }
    if (!this.booking || this.place.gated) return;
    this.booking.stage = "playing meanwhile";
    this.runScreen();
  }

  /**
   * A switch is answered behind all the larger frames that the link has not carried yet, and a
   * recovery brings more of them. A request for the screen's own frame may go to another edge.
   */
  private leaveBacklog(): void {
    const { playhead, speed } = this;
    if (this.paused || this.jump) return void (this.shrinkingSince = Infinity);
    if (!playhead.running || playhead.moving || (this.supply.victim && !this.place.settled)) return;
    this.shrinkingSince = Infinity;
    this.feed.abandonFrames();
    playhead.hold();
    this.supply.startAgain();
    this.askJump({ target: playhead.position, speed, need: "owed" });
  }

  /** A speed that is still to be granted will begin where the screen has got to. */
  private followScreen(): void {
    if (this.jump && this.playhead.running) this.jump.target = this.playhead.position;
  }

  private canShow(frame: number): boolean {
    return frame >= this.buffer.oldest && frame < this.buffer.end;
  }

  private playsFromBuffer(): boolean {
    return !this.paused && !this.jump && !this.place.gated && this.canShow(this.playhead.position);
  }

  private move(target: number, speed: number, wasPlaying: boolean): void {
    // The viewer has chosen where to be.
    this.supply.endRedial(false);
    const optional = wasPlaying && (!this.jump || this.jump.need === "optional");
    // With nothing to fall back on, this request is the victim's only way to go on.
    const need = this.supply.interrupted ? "owed" : "needed";
    const jump: Move = { target, speed, need: optional ? "optional" : need };
    this.playhead.hold();
    if (this.mode === "owed picture") this.mode = "paused";
    if (target >= this.options.lecture.frames) this.mode = "paused";
    if ((this.id === 0 || this.buffer.outdated) && !this.paused) return this.askJump(jump);
    this.beginJump(jump);
  }

  private beginJump(jump: Move): void {
    const frame = this.frameToBook(jump);
    if (frame === undefined) return this.useBuffer(jump);
    const { target, speed } = jump;
    const due = speed > this.grantedSpeed ? Infinity : this.environment.now() + SHOW_BY_MS;
    this.jump = { ...jump, stage: "booking", due };
    const patience_ms = Math.floor(patience({ ...this.bufferState(target, speed), end: frame }));
    const rendition = this.buffer.renditionEnding(target, frame);
    const play = { ...this.identity(), frame, speed, rendition, patience_ms, book: true };
    this.feed.ask(play, frame, true);
  }

  /**
   * Where the buffer's video ends, if playing it would leave the viewer needing more of the stream
   * servers than they have been given.
   */
  private frameToBook({ target, speed, need }: Move): number | undefined {
    const end = this.buffer.endFrom(target, RESERVE_MS / nominalPeriod(speed));
    if (this.paused || this.supply.missing) return undefined;
    if (end === undefined || end >= this.options.lecture.frames) return undefined;
    if (speed > this.grantedSpeed) return end;
    // A victim is owed a stream.
    if (this.supply.victim) return undefined;
    if (!this.feed.flowing || (this.jump && this.feed.askedPresentEdge)) return end;
    const sameVideo = this.canShow(target) && speed === this.playingSpeed;
    // A stream of their own makes way for the next.
    let hasEnough = speed <= this.playingSpeed;
    if (this.supply.patient)
      hasEnough = sameVideo && need === "optional" && target <= this.playhead.position;
    else if (this.feed.reception.shared)
      hasEnough = sameVideo && afterAction(this.bufferState(target)).kind === "keep";
    return hasEnough ? undefined : end;
  }

  private onBooked(jump: Jump & Move, from: number): void {
    this.supply.beginPatience();
    this.buffer.recall(jump.target, from - jump.target);
    // Frames that came meanwhile may have pushed some of that video out.
    const pushedOut = !this.canShow(jump.target) || from > this.buffer.end;
    if (pushedOut || jump.stage === "playing meanwhile") return this.useBuffer(jump);
    this.buffer.continueFrom(from);
    this.absorb(jump);
  }

  private useBuffer(jump: Move): void {
    this.playhead.hold();
    const { target, speed } = jump;
    const hadStream = this.feed.flowing;
    // The patience was reckoned from where the screen was before.
    if (this.supply.patient) this.halt();
    // Started from the buffer with less video, the screen would stall if no slot were free.
    const enough = RESERVE_MS / nominalPeriod(speed);
    if (this.buffer.recall(target, enough)) this.halt();
    const state = this.bufferState(target, speed);
    if (speed !== this.playingSpeed || (this.jump && this.feed.askedPresentEdge)) state.fed = false;
    const needed = state.fed ? LEAST_VIDEO_IN_AN_OUTAGE_MS : RESERVE_MS;
    const useful = target + needed / nominalPeriod(speed);
    const tooLittle =
      (!state.fed || this.supply.interrupted) && state.end < Math.min(useful, state.lectureFrames);
    const order = afterAction(state);
    // A frame that is only expected may never come, and silence takes longer to notice than a
    // start may last.
    if (!this.paused && (!this.canShow(target) || tooLittle)) return this.askJump(jump);
    if (this.jump) this.feed.withdraw();
    if (!state.fed || order.kind !== "keep") this.halt();
    this.absorb(jump);
    // However full the buffer is, only a request keeps the slot that the stream has left.
    const needsMore = !this.feed.flowing && !this.paused && state.end < state.lectureFrames;
    if (hadStream && needsMore && this.environment.now() >= this.askAt)
      this.extend(patience(state));
  }

  private absorb({ target, speed }: Move): void {
    this.jump = undefined;
    this.place.run = "starting";
    this.playingSpeed = speed;
    this.grantedSpeed = Math.min(this.grantedSpeed, speed);
    this.place.moveTo(target);
    if (this.paused) this.place.save(target);
    else this.runScreen();
  }

  private askJump(jump: Wish): void {
    const { target: frame, speed } = jump;
    const after_failure = (jump.need === "owed" && speed <= this.grantedSpeed) || undefined;
    const [{ ladder }, now] = [this, this.environment.now()];
    const quick = ladder.forJump(now, frame, speed);
    const fresh = this.paused ? ladder.forStill(now, frame) : quick;
    const slow = ladder.widthOf(fresh) > ladder.widthOf(quick);
    const held =
      this.paused || this.buffer.outdated || frame === undefined
        ? undefined
        : this.goOn(frame, speed);
    const keeps = held && ladder.widthOf(held.rendition) >= ladder.widthOf(fresh);
    let { rendition, leadIn } = keeps ? held : { rendition: fresh, leadIn: undefined };
    if (this.cramped && this.outgrowsPlace(rendition))
      [rendition, leadIn] = [this.feed.reception.rendition, undefined];
    this.jump = { ...jump, rendition, leadIn, slow, stage: "asking", due: Infinity };
    const play = { ...this.identity(), frame, speed, rendition, after_failure };
    this.feed.ask({ ...play, lead_in: leadIn && false }, this.position, true);
  }

  /** The viewer's place is booked for the rendition that was last admitted. */
  private outgrowsPlace(rendition: number | undefined): boolean {
    const { renditions = [] } = this.options.lecture;
    const rateOf = (wanted?: number): number =>
      renditions.find(({ id }) => id === wanted)?.mean_kbit_s ?? 0;
    const hasPlace = this.id !== 0 || this.options.feed !== undefined;
    return hasPlace && rateOf(rendition) > rateOf(this.feed.reception.rendition);
  }

  /** How to go on from `frame` in the rendition of the picture that is held, if the link allows. */
  private goOn(
    frame: number,
    speed: number,
  ): { rendition: number; leadIn: Uint8Array[] } | undefined {
    const held = this.options.still?.() ?? this.buffer;
    const last = Math.min(frame, held.end - 1);
    const [rendition, leadIn] = [held.renditionAt(last), held.leadInTo(frame)];
    if (rendition === undefined || !leadIn) return undefined;
    const keyBytes = held.at(held.keyBefore(last))!.length;
    const sustained = this.ladder.sustains(this.environment.now(), rendition, speed, keyBytes);
    return sustained ? { rendition, leadIn } : undefined;
  }

  /** Frames that go on from the buffer's last must be of its rendition. */
  private rendition(): number {
    const last = this.feed.flowing ? undefined : this.buffer.at(this.buffer.end - 1);
    return last ? renditionOf(last) : this.feed.reception.rendition;
  }

  private halt(): void {
    this.feed.halt();
    this.supply.reset();
  }

  private runScreen(): void {
    this.place.run = "starting";
    this.ladder.noteRun();
    this.playhead.run(this.playingSpeed, this.actedAt);
  }

  private advanceScreen(): void {
    if (!this.feed.flowing) this.playhead.relax();
    const [now, { stalls, position }] = [this.environment.now(), this.playhead];
    const advanced = this.place.advance(now, this.buffer.end);
    if (this.playhead.stalls > stalls && !this.supply.interrupted) this.ladder.noteStall(now);
    this.followScreen();
    if (!advanced) return;
    this.supply.onShown(now);
    this.log.onShown(now, position, this.playhead.position, this.playhead.period);
    this.saver.onShown(position, this.playhead.position);
    if (this.ended) return this.pause();
    if (this.place.run !== "starting") return;
    this.place.run = "under way";
    // An interruption may be over, though held frames are still coming.
    this.place.save(this.supply.lost ? this.standingPlace() : this.playhead.position);
  }

  private saveAsVictim(): void {
    this.place.save(this.standingPlace());
    this.saver.fallOutOfStep();
  }

  private standingPlace(): number {
    return this.stallAhead() ?? this.playhead.position;
  }

  /** A victim's first missing frame, if the screen is about to reach it. */
  private stallAhead(): number | undefined {
    const { position } = this.playhead;
    const missing = Math.max(this.buffer.end, this.heldUntil);
    const ahead = (missing - position) * nominalPeriod(this.playingSpeed);
    const aboutToStall = this.supply.interrupted && !this.paused && ahead <= STANDING_REACH_MS;
    return aboutToStall ? Math.max(missing, position) : undefined;
  }

  /** With no quorum, the edge goes by the latest save in choosing who goes back together. */
  private placeIsOutdated(): boolean {
    const { unsettled = Infinity } = this.saver;
    const place = this.standingPlace();
    const wasAhead = (place - unsettled) * nominalPeriod(this.playingSpeed);
    return !this.supply.lost && place > this.playhead.position && wasAhead > STANDING_REACH_MS;
  }

  private bufferState(screen: number, speed = this.playingSpeed): BufferState {
    const { capacity, oldest, end } = this.buffer;
    const lectureFrames = this.options.lecture.frames;
    const { shared, waitForCompany } = this.feed.reception;
    const stream = { fed: this.fed, shared, waitForCompany };
    return { capacity, oldest, end, screen, lectureFrames, speed, paused: this.paused, ...stream };
  }

  /** A full cluster may name minutes. No later failure shortens that, and saves do not wait for it. */
  private waitUntil(retryAt: number): void {
    this.askAt = Math.max(this.askAt, retryAt);
    this.connectAt = Math.min(retryAt, this.environment.now() + SAVE_INTERVAL_MS);
  }

  private endWait(): void {
    this.askAt = Math.min(this.askAt, this.environment.now());
    this.onPlaceTaken();
  }

  private keepFed(): void {
    if (this.supply.missing && this.playsFromBuffer()) return;
    if (this.supply.lost) return this.feed.asking ? undefined : this.recover();
    if (this.mode === "owed picture" && this.saver.unsettled === undefined) {
      this.mode = "paused";
      return this.seek(this.position);
    }
    const order = afterProgress(this.bufferState(this.playhead.position));
    if (order.kind === "extend") this.extend(order.patience);
    // A request that is waiting brings no frames, and keeps a slot.
    else if (order.kind !== "keep" && !this.supply.patient) this.halt();
  }

  private extend(patienceMs: number): void {
    // The resume will ask for a speed that was chosen in the pause.
    if (this.paused && this.playingSpeed > this.grantedSpeed) return;
    const urgent = patienceMs === LEAST_PATIENCE_MS;
    // Even a full edge takes a save, which would otherwise wait while one after another refuses.
    const savesFirst = this.feed.edge === undefined && this.saver.unsettled !== undefined;
    if (!urgent && savesFirst && this.environment.now() >= this.connectAt) return;
    this.halt();
    this.supply.beginPatience();
    const { end } = this.buffer;
    const play = { ...this.identity(), frame: end, patience_ms: Math.floor(patienceMs) };
    // A crowded edge would otherwise leave it to the present one, which has just failed it.
    if (this.askAt > -Infinity) play.after_failure = true;
    this.feed.ask(play, end, urgent);
  }

  /** For a run that has shown nothing. A recovery is too slow for it, and has no place to save. */
  private startAgain(retry: number): void {
    if (this.feed.flowing) this.feed.abandonFrames();
    this.playhead.hold();
    this.supply.startAgain();
    const retryAt = this.backoff.afterFailure(retry);
    const { position: target, speed } = this;
    if (this.jump) this.jump.need = this.jump.need === "optional" ? "needed" : this.jump.need;
    else if (this.paused) this.owePicture();
    else this.jump = { target, speed, need: "owed", stage: "refused", due: retryAt };
    this.waitUntil(retryAt);
  }

  private recover(): void {
    // Only a request that names no stream brings a lead-in.
    const lacksKeyFrame = this.playhead.position < this.buffer.oldest;
    if (lacksKeyFrame) this.buffer.continueFrom(this.playhead.position);
    const stream = lacksKeyFrame ? undefined : this.feed.reception.stream;
    this.saveAsVictim();
    const { end } = this.buffer;
    // A place that is acknowledged already must not wait for a store that may have no quorum.
    const { unsettled, stored = 0 } = this.saver;
    // The answer says whether a silent edge has failed.
    const { silent } = this.supply;
    const waived = silent === undefined ? this.place.waived : this.saver.superseded;
    const save = unsettled === stored || waived ? undefined : this.saver.take();
    this.feed.ask(
      { ...this.identity(), reason: "recover", frame: end, stream, save, silent },
      end,
      false,
    );
  }

  private rewind(frame: number): void {
    this.heldUntil = 0;
    if (this.place.rewind(frame) && this.playhead.running) this.runScreen();
  }

  /** A refused recovery's save was not made, and an edge with no room still takes saves. */
  private saveAlone(): void {
    const now = this.environment.now();
    const { unsettled, acknowledged } = this.saver;
    if (now < this.saveAloneAt || unsettled === undefined || unsettled === acknowledged) return;
    this.saveAloneAt = now + SAVE_INTERVAL_MS;
    this.saver.onLinkChanged(true);
    if (this.feed.edge === undefined) this.connectForSaving();
  }

  private connectForSaving(): void {
    const { position } = this.playhead;
    this.feed.ask({ ...this.identity(), feed: false, frame: position }, position, true);
  }

  private sendSave(): void {
    if (this.feed.edge !== undefined) {
      const save = this.saver.take();
      if (!save) return;
      // The next page reads the last save.
      const awaited = this.place.gated || this.stopped || undefined;
      this.feed.save({
        ...save,
        awaited,
        seen: this.feed.reception.reportsSeen ? this.log.take() : undefined,
      });
    } else if (this.posts) {
      void this.options.post!(this.saver).then((answered) => (this.posts &&= answered));
    } else if (
      !this.feed.asking &&
      (this.jump || !this.supply.lost || this.connectAt < this.askAt)
    ) {
      // A recovery would carry the save, unless it is far off. A jump may go on being refused.
      if (this.environment.now() >= this.connectAt) this.connectForSaving();
    }
  }
}
