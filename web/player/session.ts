import { type Api, delay, firstFrame, HttpError, type Lecture, type Start } from "./api.js";
import type { Environment, Socket, SocketEvents } from "./core/environment.js";
import type { Feed } from "./core/feed.js";
import type { BufferLimits } from "./core/frame-buffer.js";
import { Ladder, type Rendition } from "./core/ladder.js";
import type { Offer } from "./core/other-places.js";
import { RateLimit } from "./core/pacing.js";
import type { PlaceTrouble } from "./core/place.js";
import type { Frames, PlayerMessage, RefusalReason } from "./core/protocol.js";
import { Routes } from "./core/routes.js";
import type { Saver } from "./core/saver.js";
import { type Still, Stills } from "./core/stills.js";
import { HEDGE_MS, LATE_FRAME_MS } from "./core/timing.js";
import { type Trouble, Viewing } from "./core/viewing.js";
import { Dialler } from "./dialler.js";
import type { PageSockets } from "./page-sockets.js";
import { chosenRendition, type Quality } from "./quality.js";
import { Sitting, type SittingOptions } from "./sitting.js";

const TICK_MS = 25;
const AMPLE_KBIT_S = 10_000;

export interface SessionOptions extends SittingOptions {
  lecture: number;
  speed: number;
  quality?: Quality;
  limits: BufferLimits;
  sockets: PageSockets;
  onTick: () => void;
  onTrouble: (trouble: Trouble | { kind: "expired" }) => void;
}

/**
 * One student's lecture in one element: it gives the viewing real sockets and timers, and keeps
 * routes fresh.
 */
export class Session implements Environment {
  /** Absent until the first play. */
  viewing?: Viewing;
  readonly dialsInTurn: boolean;
  readonly sitting: Sitting;
  tokenRefused = false;
  /** The student has chosen a place, so it is worth a picture before the first play too. */
  sought = false;
  private readonly dialler: Dialler;
  /** From taking an offer until its play. */
  private bequest?: { feed: Feed; from: Viewing };
  private readonly routes: Routes;
  /** The student's, if they have not left it to the ladder. */
  private chosen?: Rendition;
  /** What a refused change goes back to. */
  private bufferedQuality: Quality = "automatic";
  private readonly ladder: Ladder;
  private readonly stills: Stills;
  /** A page shows pictures, and has said how wide. */
  private displayed = false;
  private readonly timer: number;
  /** The kept place at which the screen stood when Play was pressed. */
  private pressedFrom?: number;
  private readonly routeFetches = new RateLimit(3, 4000);
  /** A viewing that a refusal has ended cannot move, so its position is no longer the student's. */
  private soughtSinceStop = false;
  private closed = false;
  private frugal = false;
  private fetchingRoute = false;

  static async open(api: Api, options: SessionOptions): Promise<Session> {
    const began = performance.now();
    const [lecture, start] = await Promise.all([
      api.json<Lecture>(`lectures/${options.lecture}`),
      api.start(options.lecture, options.speed),
    ]);
    return new Session(api, lecture, start, performance.now() - began, options);
  }

  private constructor(
    private readonly api: Api,
    lecture: Lecture,
    start: Start,
    private readonly exchangeTime: number,
    private readonly options: SessionOptions,
  ) {
    this.sitting = new Sitting(api, lecture, start, options);
    // The exchange took two round trips or more: a preflight or a handshake, then the request.
    this.routes = new Routes(this, start.route, Math.min(exchangeTime / 2, 200));
    this.ladder = new Ladder([], lecture.key_interval, this.routes.path, () => api.downloadRate);
    this.dialler = new Dialler(api, options.sockets, lecture.id, () => this.tick());
    // The warm connection is kept for the play.
    const apart: Environment = {
      now: () => this.now(),
      random: () => this.random(),
      dial: (edge, first, events) => this.dialler.dial(edge, first, events),
    };
    this.stills = new Stills(apart, this.routes, this.ladder, lecture, (reason) =>
      this.refuseUnplayed(reason),
    );
    this.choose(this.quality);
    api.learnEdges(this.routes.all());
    const behindProxy = this.routes.all().some((edge) => edge.includes("/"));
    this.dialsInTurn = behindProxy || /Firefox\//.test(globalThis.navigator?.userAgent);
    this.timer = window.setInterval(() => this.tick(), TICK_MS);
  }

  get lecture(): Lecture {
    return this.sitting.lecture;
  }

  get handshakeTurn(): number {
    // On an open connection the exchange was one round trip, and a handshake with TLS is three.
    return this.options.sockets.handshakeLimit(3 * this.exchangeTime);
  }

  get position(): number {
    return Math.max(this.standing?.position ?? this.sitting.start, firstFrame(this.lecture));
  }

  /** The position, if the student has played to it or chosen it. Otherwise the store decides. */
  get ownPlace(): number | undefined {
    return this.viewing?.id || this.sitting.chosen !== undefined ? this.position : undefined;
  }

  /** The frame that belongs on the screen. */
  get pictured(): number {
    return this.standing?.pictured ?? this.position;
  }

  /** The viewing, if it stands where the student is. */
  private get standing(): Viewing | undefined {
    return this.soughtSinceStop ? undefined : this.viewing;
  }

  get speed(): number {
    return this.viewing?.speed ?? this.options.speed;
  }

  get paused(): boolean {
    return this.viewing?.paused ?? true;
  }

  /** The student's other places, the latest first. */
  get offers(): Offer[] {
    const saver = (this.viewing ? this.standing : this.sitting.posted)?.saver;
    // Both are of the time of the last answer, so an offer does not flicker between answers.
    return this.sitting.offers(saver?.acknowledged ?? this.position);
  }

  get saver(): Saver | undefined {
    return (this.viewing ?? this.sitting.posted)?.saver;
  }

  get placeTrouble(): PlaceTrouble | undefined {
    return this.viewing?.placeTrouble ?? this.saver?.trouble;
  }

  /** What to show in place of the viewing's picture. */
  get still(): Still | undefined {
    return this.stills.best;
  }

  /** It plays, and a download beside it would hardly delay its frames. */
  get linkIsAmple(): boolean {
    if (!this.viewing?.playhead.moving) return false;
    return this.routes.path.usualDelay < LATE_FRAME_MS || this.api.downloadRate > AMPLE_KBIT_S;
  }

  get quality(): Quality {
    return this.options.quality ?? "automatic";
  }

  /** The lecture has no picture, or the student has chosen to do without it and still has none. */
  get soundOnly(): boolean {
    const { picture, synthetic, sound_rendition: sound } = this.lecture;
    if (!sound) return picture === null && !synthetic;
    const buffer = this.still?.buffer ?? this.viewing?.buffer;
    return [this.chosen?.id, buffer?.renditionAt(buffer.end - 1)].includes(sound.id);
  }

  setQuality(quality: Quality): void {
    if (chosenRendition(this.lecture, quality)?.id === this.chosen?.id)
      return void (this.options.quality = quality);
    if (!this.viewing?.buffer.outdated) this.bufferedQuality = this.quality;
    this.choose(quality);
    this.act((viewing) => viewing.refetch());
  }

  /** In the screen's pixels. */
  setShownWidth(width: number): void {
    this.ladder.shownWidth = width;
    const { picture, synthetic } = this.lecture;
    this.displayed = (picture !== null || synthetic) && this.chosen?.width !== 0;
  }

  /** For a page that is ready, and waits for the student. */
  warmUp(): void {
    const [edge] = this.routes.choose(this.position, this.speed);
    const wanted = !this.viewing && !this.closed && !this.frugal;
    if (edge && wanted) this.options.sockets.warmUp(this, this.api, edge);
  }

  /** A frugal player keeps no connection that it does not need. */
  setFrugal(frugal: boolean): void {
    if (frugal === this.frugal) return;
    this.frugal = frugal;
    if (frugal) this.options.sockets.endWarmUp(this);
    else this.warmUp();
  }

  /** The next play begins another viewing there, so the place that is left is kept too. */
  takeOffer(frame: number): void {
    if (this.viewing?.stopped === false) {
      this.viewing.keepPlace();
      if (this.viewing.feed.edge !== undefined)
        this.bequest = { feed: this.viewing.bequeathFeed(), from: this.viewing };
    }
    this.retire();
    this.sitting.takeOffer(frame);
  }

  /** For a student who may have watched somewhere else since this page last saved. */
  checkPlaces(): void {
    if (this.paused) this.explainStall();
  }

  /** Takes an edited title or captions. Throws if the lecture is not to be had. */
  async describeAnew(): Promise<void> {
    const lecture = await this.api.json<Lecture>(`lectures/${this.lecture.id}`);
    if (lecture.recording === this.lecture.recording) this.sitting.lecture = lecture;
    else this.refuseUnplayed("replaced");
  }

  /**
   * `askedAt` is earlier than now if the play has waited for the lecture or its sound. It is not
   * `pressed` if HLS was playing until now.
   */
  play(askedAt = this.now(), pressed = true): void {
    if (pressed) this.sitting.posted?.saver.press();
    this.options.sockets.onUsed(this);
    if (this.position >= this.lecture.frames) this.seek(0);
    if (!this.viewing || this.viewing.stopped) this.beginViewing(askedAt);
    else this.act((viewing) => viewing.resume());
  }

  pause(): void {
    this.act((viewing) => viewing.pause());
  }

  /** Before the first play. It leaves the poster, so opening a page costs no stream. */
  startAt(frame: number): void {
    this.sitting.startAt(frame);
  }

  seek(frame: number): void {
    this.startAt(frame);
    this.sought = true;
    this.soughtSinceStop = this.viewing?.stopped === true;
    this.options.sockets.onUsed(this);
    const { posted, start } = this.sitting;
    posted?.onJumped(start);
    posted?.savePlace();
    this.act((viewing) => viewing.seek(start));
  }

  /** A step from the place at which the page opened still continues from that place. */
  skipTo(frame: number): void {
    // A start that waits stands where it was pressed, whatever the page has learnt since.
    const { sitting } = this;
    const from = this.standing && sitting.asked === undefined ? this.pressedFrom : sitting.from;
    this.seek(frame);
    sitting.startAt(frame, from);
  }

  async setSpeed(speed: number): Promise<void> {
    const actedAt = this.now();
    this.options.speed = speed;
    // Without that speed's route it goes by the old one.
    await Promise.race([this.fetchRoute(), delay(HEDGE_MS)]);
    this.act((viewing) => viewing.setSpeed(this.options.speed, actedAt));
  }

  savePlace(): void {
    this.sitting.posted?.savePlace();
    this.act((viewing) => viewing.savePlace());
  }

  /** Only HTTP tells of a removed lecture, a refused token, or edges that the route lacks. */
  explainStall(): void {
    if (!this.fetchingRoute && this.routeFetches.take(this.now())) void this.fetchRoute();
  }

  /** After an erasure. */
  saveAgain(): void {
    this.sitting.posted?.claimPlace();
    this.act((viewing) => viewing.claimPlace());
  }

  private choose(quality: Quality): void {
    this.options.quality = quality;
    this.chosen = chosenRendition(this.lecture, quality);
    this.ladder.rungs = this.chosen ? [this.chosen] : (this.lecture.renditions ?? []);
    this.stills.clear();
  }

  private beginViewing(actedAt: number): void {
    const { lecture, position, options, bequest, sitting } = this;
    // This one may be refused before it has a position, and the next must then start here too.
    if (this.viewing?.id) this.startAt(position);
    const frame = sitting.chosen;
    if (!this.standing) this.pressedFrom = sitting.from;
    const { speed, limits, skipsGlances } = options;
    const onTrouble = (trouble: Trouble): void => this.onTrouble(trouble);
    // The viewing does not see the handshake of a connection that is waiting for it.
    const { quickestHandshake } = options.sockets;
    if (quickestHandshake !== undefined) this.routes.noteHandshake(quickestHandshake);
    this.retire();
    const viewing: Viewing = new Viewing(this, this.routes, {
      ...sitting.saverOptions(() => viewing === this.viewing),
      lecture,
      frame,
      skipsGlances,
      near: position,
      first: firstFrame(lecture),
      mayStayConnected: () => options.sockets.mayStayConnected(this, this.frugal),
      actedAt,
      earlier: sitting.posted?.saver,
      speed,
      limits,
      feed: bequest?.feed,
      handBack: bequest && ((feed, missed) => this.returnTo(bequest.from, feed, missed)),
      ladder: this.ladder,
      // In a newly chosen quality it is not merely sharper: the buffer cannot play in its stead.
      still: () => (this.viewing?.buffer.outdated ? undefined : this.still?.buffer),
      from: () => sitting.from,
      post: (saver) => sitting.post(saver),
      onTrouble,
    });
    this.viewing = viewing;
    this.bequest = undefined;
    sitting.endPosting();
    this.tick();
  }

  /** As after a refused seek, the old video plays on. */
  private returnTo(viewing: Viewing, feed: Feed, missed: Frames[]): void {
    this.sitting.recall(viewing);
    this.viewing = viewing;
    this.startAt(viewing.position);
    viewing.takeBackFeed(feed, missed);
  }

  /** The connection stays until the last save is answered. */
  close(): void {
    if (this.closed) return;
    this.end();
    this.sitting.close();
  }

  /** Closes it, and leaves the sitting to a player that has no WebSocket. */
  handOver(): Sitting {
    const { viewing, sitting } = this;
    if (viewing?.id) sitting.startAt(this.position);
    if (viewing) sitting.postFor(viewing.saver);
    viewing?.abandon();
    this.end();
    return sitting;
  }

  /** Hidden tabs get few timers, so every socket event and the sound's clock call this too. */
  tick(): void {
    const { departures } = this.options;
    this.viewing?.tick();
    departures.tick(this.viewing);
    this.sharpen();
    if (!this.closed) this.options.onTick();
    else if (departures.settled) clearInterval(this.timer);
  }

  now(): number {
    return performance.now();
  }

  wallTime(): number {
    return Date.now();
  }

  random(): number {
    return Math.random();
  }

  isOpen(edge: string): boolean {
    return this.options.sockets.hasWarm(edge, this.api.token);
  }

  dial(edge: string, first: PlayerMessage, events: SocketEvents): Socket {
    const warm = this.options.sockets.takeWarm(edge, this.api.token);
    return this.dialler.dial(edge, first, events, warm);
  }

  private act(action: (viewing: Viewing) => void): void {
    if (!this.viewing || this.viewing.stopped) return;
    this.viewing.tick();
    action(this.viewing);
    this.tick();
  }

  private sharpen(): void {
    const { viewing, paused, position, pictured, lecture } = this;
    const stands = viewing ? !viewing.stopped && (paused || viewing.jumping) : this.sought;
    const playedOut = position >= lecture.frames && pictured < position;
    if (!stands || !this.displayed || this.closed || playedOut) return this.stills.clear();
    const mayFetch = paused && !viewing?.awaitsPicture;
    // After a jump to the end the viewing shows nothing, whatever it holds.
    const own =
      viewing?.buffer.outdated || pictured >= lecture.frames ? undefined : viewing?.buffer;
    this.stills.follow(Math.min(pictured, lecture.frames - 1), own, mayFetch);
  }

  private end(): void {
    this.closed = true;
    this.bequest?.feed.close();
    this.options.sockets.onClosed(this);
    this.retire();
    this.tick();
  }

  private retire(): void {
    if (this.viewing) this.sitting.retire(this.viewing);
    this.viewing = undefined;
    this.soughtSinceStop = false;
  }

  /** A viewing hears of it when it next needs frames, and may show what it has until then. */
  private refuseUnplayed(reason: RefusalReason): void {
    if (!this.viewing) this.onTrouble({ kind: "refused", reason, retrying: false });
  }

  private onTrouble(trouble: Trouble): void {
    if (this.closed) return;
    const { viewing } = this;
    if (!trouble.retrying && viewing?.buffer.outdated && (!viewing.jumping || viewing.cramped)) {
      viewing.buffer.outdated = false;
      this.choose(this.bufferedQuality);
    }
    this.options.onTrouble(trouble);
    const exhausted = trouble.reason === "unreachable" || trouble.reason === "edge_full";
    // Only an edge that has admitted the viewer keeps their route fresh.
    if (exhausted || (trouble.retrying && !this.viewing?.feed.edge)) this.explainStall();
  }

  private async fetchRoute(): Promise<void> {
    this.fetchingRoute = true;
    try {
      this.api.learnEdges(this.routes.all());
      const { route, mapless } = await this.sitting.lookUp(this.options.speed);
      if (!mapless) this.routes.learn(route);
      this.tokenRefused = false;
    } catch (error) {
      const status = error instanceof HttpError && !this.closed ? error.status : undefined;
      this.tokenRefused = status === 401;
      if (this.tokenRefused) this.options.onTrouble({ kind: "expired" });
      // To a token that names a course, a lecture that is gone is forbidden.
      if (status !== 404 && status !== 403) return;
      this.refuseUnplayed("not_found");
      this.act((viewing) => viewing.onRefused("not_found", 0));
    } finally {
      this.fetchingRoute = false;
    }
  }
}
