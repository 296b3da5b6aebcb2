import {
  type Api,
  continuable,
  delay,
  firstFrame,
  HttpError,
  type Lecture,
  resumedAt,
  type Start,
} from "./api.js";
import type { Departures } from "./core/departures.js";
import type { Environment, Socket, SocketEvents } from "./core/environment.js";
import type { Feed } from "./core/feed.js";
import type { BufferLimits } from "./core/frame-buffer.js";
import { Ladder, type Rendition } from "./core/ladder.js";
import { type Offer, OtherPlaces } from "./core/other-places.js";
import { RateLimit } from "./core/pacing.js";
import type { PlaceTrouble } from "./core/place.js";
import type { Frames, PlayerMessage, RefusalReason } from "./core/protocol.js";
import { Routes } from "./core/routes.js";
import type { Device, Saver } from "./core/saver.js";
import { type Still, Stills } from "./core/stills.js";
import { HEDGE_MS } from "./core/timing.js";
import { type Trouble, Viewing } from "./core/viewing.js";
import { Dialler } from "./dialler.js";
import type { PageSockets } from "./page-sockets.js";
import { chosenRendition, type Quality } from "./quality.js";

const TICK_MS = 25;
export const TOKEN_CHECK_MS = 5000;

export interface SessionOptions {
  lecture: number;
  /** Absent means where the student left off. */
  frame?: number;
  speed: number;
  quality?: Quality;
  limits: BufferLimits;
  departures: Departures;
  sockets: PageSockets;
  /** See `Save`. */
  client?: number;
  /** The viewings whose offers the student has closed in this browser. */
  putAway?: number[];
  /** HLS has played until now. The first viewing goes on as that one, and is no press. */
  earlier?: Saver;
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
  readonly others: OtherPlaces;
  tokenRefused = false;
  /** The student has chosen a place, so it is worth a picture before the first play too. */
  sought = false;
  private readonly dialler: Dialler;
  /** Names this student's place in this lecture. */
  private readonly record: string;
  private device?: Device;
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
  private readonly timers: number[];
  /** The kept place from which the student has come to `options.frame`. */
  private chosenFrom?: number;
  /** The kept place at which the screen stood when Play was pressed. */
  private pressedFrom?: number;
  /** The store has answered, so no places means that the student has none. */
  private placesKnown: boolean;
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
    this.ladder = new Ladder([], lecture.key_interval, this.routes.path, () => api.downloadRate);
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
    this.choose(this.quality);
    api.learnEdges(this.routes.all());
    const behindProxy = this.routes.all().some((edge) => edge.includes("/"));
    this.dialsInTurn = behindProxy || /Firefox\//.test(globalThis.navigator?.userAgent);
    const cut = { first: firstFrame(lecture), frames: lecture.frames };
    this.others = new OtherPlaces(cut, start.places ?? [], options.putAway);
    this.device = options.earlier?.device;
    this.placesKnown = start.places !== undefined;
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
    const frame =
      this.standing?.position ?? this.chosenFrame() ?? this.continuation(this.from ?? 0);
    return Math.max(frame, firstFrame(this.lecture));
  }

  /** The position, if the student has played to it or chosen it. Otherwise the store decides. */
  get ownPlace(): number | undefined {
    return this.viewing?.id || this.chosenFrame() !== undefined ? this.position : undefined;
  }

  /** Where a play would start. Absent if only the store can say, and it has not. */
  get knownPlace(): number | undefined {
    return this.ownPlace ?? (this.placesKnown ? resumedAt(this.lecture, this.from) : undefined);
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
    const { standing, device } = this;
    // Both are of the time of the last answer, so an offer does not flicker between answers.
    const position = standing?.saver.acknowledged ?? this.position;
    const stored = device?.id !== undefined && device.from === undefined;
    return this.others.offers(position, device?.id, stored ? undefined : this.from);
  }

  get saver(): Saver | undefined {
    return this.viewing?.saver ?? this.options.earlier;
  }

  get placeTrouble(): PlaceTrouble | undefined {
    return this.viewing?.placeTrouble;
  }

  /** The kept place from which a first play continues. The store may have a newer one by then. */
  get from(): number | undefined {
    if (this.options.frame !== undefined) return this.chosenFrom;
    const { kept } = this.others;
    const left = this.options.departures.unsaved(this.record);
    return (
      (left ? kept.find(({ viewing }) => viewing === left.id) : kept[0])?.frame ?? left?.device.from
    );
  }

  /** What to show in place of the viewing's picture. */
  get still(): Still | undefined {
    return this.stills.best;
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
    this.releaseDevice();
    this.options.earlier = undefined;
    this.others.leaveViewing();
    this.startAt(frame);
    this.chosenFrom = frame;
  }

  /** For a student who may have watched somewhere else since this page last saved. */
  checkPlaces(): void {
    if (this.paused) this.explainStall();
  }

  /** Takes an edited title or captions. Throws if the lecture is not to be had. */
  async describeAnew(): Promise<void> {
    const lecture = await this.api.json<Lecture>(`lectures/${this.lecture.id}`);
    if (lecture.recording === this.lecture.recording) this.lecture = lecture;
    else this.refuseUnplayed("replaced");
  }

  /** `askedAt` is earlier than now if the play has waited for the lecture or its sound. */
  play(askedAt = this.now()): void {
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
    this.chosenFrom = undefined;
    const { lecture } = this;
    this.options.frame = Math.min(Math.max(Math.round(frame), firstFrame(lecture)), lecture.frames);
  }

  seek(frame: number): void {
    this.startAt(frame);
    this.sought = true;
    this.soughtSinceStop = this.viewing?.stopped === true;
    this.options.sockets.onUsed(this);
    this.act((viewing) => viewing.seek(this.options.frame!));
  }

  /** A step from the place at which the page opened still continues from that place. */
  skipTo(frame: number): void {
    // A start that waits stands where it was pressed, whatever the page has learnt since.
    const from = this.standing && this.options.frame === undefined ? this.pressedFrom : this.from;
    this.seek(frame);
    this.chosenFrom = continuable(this.lecture, from);
  }

  async setSpeed(speed: number): Promise<void> {
    const actedAt = this.now();
    this.options.speed = speed;
    // Without that speed's route it goes by the old one.
    await Promise.race([this.fetchRoute(), delay(HEDGE_MS)]);
    this.act((viewing) => viewing.setSpeed(this.options.speed, actedAt));
  }

  savePlace(): void {
    this.act((viewing) => viewing.savePlace());
  }

  /** Only HTTP tells of a removed lecture, a refused token, or edges that the route lacks. */
  explainStall(): void {
    if (!this.fetchingRoute && this.routeFetches.take(this.now())) void this.fetchRoute();
  }

  /** After an erasure. */
  saveAgain(): void {
    this.act((viewing) => viewing.claimPlace());
  }

  private choose(quality: Quality): void {
    this.options.quality = quality;
    this.chosen = chosenRendition(this.lecture, quality);
    this.ladder.rungs = this.chosen ? [this.chosen] : (this.lecture.renditions ?? []);
    this.stills.clear();
  }

  private beginViewing(actedAt: number): void {
    const { lecture, position, options, bequest } = this;
    // This one may be refused before it has a position, and the next must then start here too.
    if (this.viewing?.id) this.startAt(position);
    const frame = this.chosenFrame();
    if (!this.standing) this.pressedFrom = this.from;
    const { speed, limits, client } = options;
    const onTrouble = (trouble: Trouble): void => this.onTrouble(trouble);
    // The viewing does not see the handshake of a connection that is waiting for it.
    const { quickestHandshake } = options.sockets;
    if (quickestHandshake !== undefined) this.routes.noteHandshake(quickestHandshake);
    this.retire();
    this.device ??= options.departures.takeDevice(this.record, options.frame === undefined);
    const viewing: Viewing = new Viewing(this, this.routes, {
      lecture,
      frame,
      near: position,
      first: firstFrame(lecture),
      mayStayConnected: () => options.sockets.mayStayConnected(this, this.frugal),
      actedAt,
      earlier: options.earlier,
      speed,
      limits,
      feed: bequest?.feed,
      handBack: bequest && ((feed, missed) => this.returnTo(bequest.from, feed, missed)),
      ladder: this.ladder,
      // In a newly chosen quality it is not merely sharper: the buffer cannot play in its stead.
      still: () => (this.viewing?.buffer.outdated ? undefined : this.still?.buffer),
      device: this.device,
      client,
      from: () => this.from,
      onPlaces: (places, first) => viewing === this.viewing && this.others.learn(places, first),
      onTrouble,
    });
    this.viewing = viewing;
    this.bequest = options.earlier = undefined;
    this.tick();
  }

  /** As after a refused seek, the old video plays on. */
  private returnTo(viewing: Viewing, feed: Feed, missed: Frames[]): void {
    this.releaseDevice();
    this.options.departures.recall(viewing);
    this.viewing = viewing;
    this.device = viewing.device;
    this.startAt(viewing.position);
    viewing.takeBackFeed(feed, missed);
  }

  /** The connection stays until the last save is answered. */
  close(): void {
    this.closed = true;
    this.bequest?.feed.close();
    this.api.leaveLecture();
    this.options.sockets.onClosed(this);
    this.retire();
    this.releaseDevice();
    this.tick();
  }

  /** Hidden tabs get few timers, so every socket event and the sound's clock call this too. */
  tick(): void {
    const { departures } = this.options;
    this.viewing?.tick();
    departures.tick(this.viewing);
    this.sharpen();
    if (!this.closed) this.options.onTick();
    else if (departures.settled) this.timers.forEach((timer) => clearInterval(timer));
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
    const { viewing, paused, position, lecture } = this;
    const stands = viewing ? !viewing.stopped && (paused || viewing.jumping) : this.sought;
    if (!stands || !this.displayed || this.closed || position >= lecture.frames)
      return this.stills.clear();
    const mayFetch = paused && !viewing?.awaitsPicture;
    this.stills.follow(
      this.pictured,
      viewing?.buffer.outdated ? undefined : viewing?.buffer,
      mayFetch,
    );
  }

  /** Where a first viewing starts. Absent leaves that to the store. */
  private chosenFrame(): number | undefined {
    const unsaved = this.options.departures.unsaved(this.record)?.saver.unsettled;
    return this.options.frame ?? (unsaved && this.continuation(unsaved));
  }

  /** A finished lecture starts again. */
  private continuation(position: number): number {
    return position < this.lecture.frames ? position : 0;
  }

  private releaseDevice(): void {
    if (this.device) this.options.departures.releaseDevice(this.device);
    this.device = undefined;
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
      const { kept } = this.others;
      const { route, mapless, places } = await this.api.start(this.lecture.id, this.options.speed);
      if (!mapless) this.routes.learn(route);
      this.tokenRefused = false;
      // The answer to a save may have overtaken it.
      if (!places || kept !== this.others.kept) return;
      this.placesKnown = true;
      this.others.learn(places, places.length > 0 && places[0]!.viewing === this.device?.id);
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
