import { type Api, delay, HttpError, type Lecture, type Start } from "./api.js";
import type { Departures } from "./core/departures.js";
import type { Environment, Socket, SocketEvents } from "./core/environment.js";
import type { BufferLimits } from "./core/frame-buffer.js";
import { Ladder } from "./core/ladder.js";
import { type Offer, type OfferPart, OtherPlace, type Sight } from "./core/other-place.js";
import { RateLimit } from "./core/pacing.js";
import type { PlayerMessage, RefusalReason, Stored } from "./core/protocol.js";
import { Routes } from "./core/routes.js";
import type { Device } from "./core/saver.js";
import { type Still, Stills } from "./core/stills.js";
import { type Trouble, Viewing } from "./core/viewing.js";
import { Dialler } from "./dialler.js";
import type { PageSockets } from "./page-sockets.js";

const TICK_MS = 25;
const TOKEN_CHECK_MS = 5000;
// A change of speed waits this long for that speed's route, and otherwise goes by the old one.
const ROUTE_WAIT_MS = 200;

export interface SessionOptions {
  lecture: number;
  /** Absent means where the student left off. */
  frame?: number;
  speed: number;
  limits: BufferLimits;
  departures: Departures;
  sockets: PageSockets;
  /** It replays a trace, so nobody is there to ask before another place is saved over. */
  unattended?: boolean;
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
  /** The student has chosen a place, so it is worth a picture before the first play too. */
  sought = false;
  /** The latest play has ended in a pause, to ask about the offer. */
  asked = false;
  private readonly dialler: Dialler;
  /** Names this student's place in this lecture. */
  private readonly record: string;
  private device?: Device;
  private readonly routes: Routes;
  private readonly ladder: Ladder;
  private readonly stills: Stills;
  /** A page shows pictures, and has said how wide. */
  private displayed = false;
  private readonly timers: number[];
  /** Only a hint. It may be out of date, or 0 because the store gave no answer. */
  private savedPosition: number;
  /** As an edge last named it. */
  private stored: Stored;
  private readonly otherPlace: OtherPlace;
  /** What `otherPlace` has been told of the viewing. */
  private seen: { id?: number; saved?: number; elsewhere?: number } = {};
  /** The viewing has met a saved place that the student must choose about. */
  private mustAsk = false;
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
    public lecture: Lecture,
    start: Start,
    private readonly exchangeTime: number,
    private readonly options: SessionOptions,
  ) {
    // The exchange took two round trips or more: a preflight or a handshake, then the request.
    this.routes = new Routes(this, start.route, Math.min(exchangeTime / 2, 200));
    this.ladder = new Ladder(
      lecture.renditions ?? [],
      lecture.key_interval,
      this.routes.path,
      () => api.downloadRate,
    );
    this.dialler = new Dialler(api, options.sockets, lecture.id, () => this.tick());
    this.record = JSON.stringify([api.server, api.student, lecture.id]);
    // The warm connection is kept for the play.
    const apart: Environment = {
      now: () => this.now(),
      random: () => this.random(),
      dial: (edge, first, events) => this.dialler.dial(edge, first, events),
    };
    this.stills = new Stills(apart, this.routes, this.ladder, lecture, (reason) =>
      this.refuseUnplayed(reason),
    );
    api.learnEdges(this.routes.all());
    const behindProxy = this.routes.all().some((edge) => edge.includes("/"));
    this.dialsInTurn = behindProxy || /Firefox\//.test(globalThis.navigator?.userAgent);
    this.savedPosition = this.continuation(start.position ?? 0);
    this.stored = { position: start.position ?? undefined, version: start.version };
    const unsaved = options.departures.unsavedPosition(this.record);
    this.otherPlace = new OtherPlace(lecture.frames);
    this.otherPlace.note(unsaved ?? this.savedPosition, "earlier");
    if (options.frame !== undefined) this.startAt(options.frame);
    this.timers = [
      window.setInterval(() => this.tick(), TICK_MS),
      window.setInterval(() => api.renewTokenIfExpiring(), TOKEN_CHECK_MS),
    ];
  }

  get handshakeTurn(): number {
    // On an open connection the exchange was one round trip, and a handshake with TLS is three.
    return this.options.sockets.handshakeLimit(3 * this.exchangeTime);
  }

  get position(): number {
    return this.standing?.position ?? this.chosenFrame() ?? this.savedPosition;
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

  get offer(): Offer | undefined {
    return this.otherPlace.offerAt(this.position);
  }

  /** What to show in place of the viewing's picture. */
  get still(): Still | undefined {
    return this.stills.best;
  }

  /** In the screen's pixels. */
  setShownWidth(width: number): void {
    this.ladder.shownWidth = width;
    this.displayed = this.lecture.picture !== null || this.lecture.synthetic;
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

  /** Call at each refresh of the screen, and when the player is out of sight. */
  onSight(sight: Sight): void {
    this.otherPlace.onSight(this.now(), sight);
  }

  acceptOffer(): void {
    const { offer } = this;
    this.otherPlace.accept();
    if (offer) this.seek(offer.frame);
  }

  /** Here and below, `began` is when the student began to click or press. */
  declineOffer(began = this.now(), pressed?: OfferPart): void {
    this.otherPlace.decline(began, pressed);
  }

  /** For a student who comes back to this page, and may have watched somewhere else meanwhile. */
  checkPlace(): void {
    if (this.paused) this.explainStall();
  }

  /** Takes an edited title or captions. Throws if the lecture is not to be had. */
  async describeAnew(): Promise<void> {
    const lecture = await this.api.json<Lecture>(`lectures/${this.lecture.id}`);
    if (lecture.recording === this.lecture.recording) this.lecture = lecture;
    else this.refuseUnplayed("replaced");
  }

  /** `askedAt` is earlier than now if the play has waited for the lecture or its sound. */
  play(began = this.now(), askedAt = this.now()): void {
    if (this.offer) this.otherPlace.choose(began);
    this.asked = false;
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
    this.options.frame = Math.min(Math.max(Math.round(frame), 0), this.lecture.frames);
  }

  seek(frame: number): void {
    this.startAt(frame);
    this.sought = true;
    this.soughtSinceStop = this.viewing?.stopped === true;
    this.options.sockets.onUsed(this);
    this.act((viewing) => viewing.seek(Math.round(frame)));
  }

  async setSpeed(speed: number): Promise<void> {
    const actedAt = this.now();
    this.options.speed = speed;
    await Promise.race([this.fetchRoute(), delay(ROUTE_WAIT_MS)]);
    this.act((viewing) => viewing.setSpeed(this.options.speed, actedAt));
  }

  savePlace(): void {
    this.act((viewing) => viewing.resting || viewing.savePlace());
  }

  /** Only HTTP tells of a removed lecture, a refused token, or edges that the route lacks. */
  explainStall(): void {
    if (!this.fetchingRoute && this.routeFetches.take(this.now())) void this.fetchRoute();
  }

  /** Whether the student could read that another tab or device is saving. */
  knowsOfTakeover(began: number): boolean {
    return this.otherPlace.mayInsist(began);
  }

  /** Takes the saved position back from another tab or device. */
  saveHere(began = this.now()): void {
    this.otherPlace.insist(began);
    if (this.paused) this.play(began);
    else this.act((viewing) => viewing.claimPlace());
  }

  private beginViewing(actedAt: number): void {
    const { lecture, position, options } = this;
    // This one may be refused before it has a position, and the next must then start here too.
    if (this.viewing?.id) this.startAt(position);
    const frame = this.chosenFrame();
    const { speed, limits } = options;
    const onTrouble = (trouble: Trouble): void => this.onTrouble(trouble);
    // The viewing does not see the handshake of a connection that is waiting for it.
    const { quickestHandshake } = options.sockets;
    if (quickestHandshake !== undefined) this.routes.noteHandshake(quickestHandshake);
    this.retire();
    this.device ??= options.departures.takeDevice(this.record, options.frame === undefined);
    this.viewing = new Viewing(this, this.routes, {
      lecture,
      frame,
      near: position,
      actedAt,
      speed,
      limits,
      ladder: this.ladder,
      still: () => this.still?.buffer,
      device: this.device,
      mayReplace: (stored) => this.mayReplace(stored),
      onStored: (stored) => (this.stored = stored),
      onTrouble,
    });
    this.tick();
  }

  private mayReplace(stored: number): boolean {
    this.mustAsk = !this.options.unattended && !this.otherPlace.mayReplace(stored, this.position);
    return !this.mustAsk;
  }

  /** The connection stays until the last save is answered. */
  close(): void {
    this.closed = true;
    this.api.leaveLecture();
    this.options.sockets.onClosed(this);
    this.retire();
    if (this.device) this.options.departures.releaseDevice(this.device);
    this.tick();
  }

  /** Hidden tabs get few timers, so every socket event and the sound's clock call this too. */
  tick(): void {
    if (this.mustAsk) this.viewing?.pause();
    this.asked = (this.asked || this.mustAsk) && this.offer !== undefined;
    this.mustAsk = false;
    const { departures, sockets } = this.options;
    if (this.viewing)
      this.viewing.mayStayConnected = !this.frugal && sockets.mayStayConnected(this);
    this.viewing?.tick();
    departures.tick(this.viewing);
    if (this.viewing) this.watchPlace(this.viewing);
    this.sharpen();
    if (!this.closed) this.options.onTick();
    else if (departures.settled) this.timers.forEach((timer) => clearInterval(timer));
  }

  now(): number {
    return performance.now();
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
    const { viewing, paused, position, lecture } = this;
    const stands = viewing ? !viewing.stopped && (paused || viewing.jumping) : this.sought;
    if (!stands || !this.displayed || this.closed || position >= lecture.frames)
      return this.stills.clear();
    const mayFetch = paused && !viewing?.awaitsPicture;
    this.stills.follow(this.pictured, viewing?.buffer, mayFetch);
  }

  /** Where a first viewing starts. Absent leaves that to the store. */
  private chosenFrame(): number | undefined {
    const unsaved = this.options.departures.unsavedPosition(this.record);
    return this.options.frame ?? (unsaved && this.continuation(unsaved));
  }

  /** A finished lecture starts again. */
  private continuation(position: number): number {
    return position < this.lecture.frames ? position : 0;
  }

  private watchPlace({ id, saver, place, position, paused }: Viewing): void {
    const { otherPlace, seen } = this;
    const saved = saver.acknowledgedSequence;
    // While it plays on, the student is told only that the place is saved somewhere else.
    const elsewhere = paused ? saver.elsewhere : undefined;
    this.seen = { id, saved, elsewhere };
    if (id && !seen.id && this.options.frame === undefined) otherPlace.settle(position);
    if (saved > (seen.saved ?? 0)) otherPlace.onSaved();
    if (paused) otherPlace.onPaused();
    if (elsewhere !== undefined && elsewhere !== seen.elsewhere)
      otherPlace.note(elsewhere, "elsewhere");
    // The student has come to that place by playing or seeking.
    if (place.shownAny && !this.offer) otherPlace.settle();
    const { position: stored = 0, version } = this.stored;
    const known = this.options.unattended || otherPlace.needsNoAsking(stored, position);
    if (place.shownAny && known) saver.passOver(version);
  }

  /** The position that the store must hold, unless somebody else has saved one. */
  private ownPlace(): number | undefined {
    const { viewing } = this;
    if (!viewing) return this.savedPosition;
    return viewing.saver.unsettled === undefined ? viewing.saver.acknowledged : undefined;
  }

  private onStored(position: number, ownBefore: number): void {
    const { acknowledged, unsettled } = this.viewing?.saver ?? {};
    if ([ownBefore, acknowledged, unsettled].includes(position)) return;
    this.savedPosition = this.continuation(position);
    this.otherPlace.note(position, "elsewhere");
  }

  private retire(): void {
    if (this.viewing) this.options.departures.add(this.record, this.viewing);
    this.viewing = undefined;
    this.soughtSinceStop = false;
  }

  /** A viewing hears of it when it next needs frames, and may show what it has until then. */
  private refuseUnplayed(reason: RefusalReason): void {
    if (!this.viewing) this.onTrouble({ kind: "refused", reason, retrying: false });
  }

  private onTrouble(trouble: Trouble): void {
    if (this.closed) return;
    this.options.onTrouble(trouble);
    if (trouble.reason === "unreachable" || trouble.reason === "edge_full") this.explainStall();
  }

  private async fetchRoute(): Promise<void> {
    this.fetchingRoute = true;
    try {
      this.api.learnEdges(this.routes.all());
      const own = this.paused ? this.ownPlace() : undefined;
      const { saved } = this.seen;
      const { route, position, version } = await this.api.start(
        this.lecture.id,
        this.options.speed,
      );
      this.routes.learn(route);
      if (version) this.stored = { position: position ?? undefined, version };
      const outdated = (this.seen.saved ?? 0) !== (saved ?? 0);
      if (own !== undefined && position !== null && !outdated) this.onStored(position, own);
    } catch (error) {
      const status = error instanceof HttpError && !this.closed ? error.status : undefined;
      if (status === 401) this.options.onTrouble({ kind: "expired" });
      // To a token that names a course, a lecture that is gone is forbidden.
      if (status !== 404 && status !== 403) return;
      this.refuseUnplayed("not_found");
      this.act((viewing) => viewing.onRefused("not_found", 0));
    } finally {
      this.fetchingRoute = false;
    }
  }
}
