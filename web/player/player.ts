// The <convoy-player> element. docs/player.md describes its attributes, properties and events.

import { Api, captionLanguage, type Credentials, delay, HttpError } from "./api.js";
import { studentOf } from "./claims.js";
import { isAdmitted, onlyHlsGetsThrough, onlyHttpGetsThrough } from "./copies.js";
import { Departures } from "./core/departures.js";
import { DEFAULT_LIMITS } from "./core/frame-buffer.js";
import { Backoff } from "./core/pacing.js";
import { FRAMES_PER_SECOND, isFinal, renditionOf, SPEEDS } from "./core/protocol.js";
import type { Saver } from "./core/saver.js";
import type { Viewing } from "./core/viewing.js";
import { openFrameChannel } from "./frame-channel.js";
import { HlsLibrary } from "./media/hls-library.js";
import { PlainPlayer } from "./media/plain-player.js";
import { canDecode, Presentation } from "./media/presentation.js";
import { Speakers } from "./media/speakers.js";
import { SYNTHETIC_SIZE } from "./media/synthetic-source.js";
import { PageSockets } from "./page-sockets.js";
import { PlayPromise } from "./play-promise.js";
import { Release } from "./release.js";
import { serverAddress } from "./server-address.js";
import { Session, type SessionOptions } from "./session.js";
import { CLOCKS } from "./sitting.js";
import { StartMoment } from "./start-moment.js";
import { clientNumber, offersPutAway, openChannel } from "./storage.js";
import { Controls, type ControlsOwner } from "./ui/controls.js";
import { Device } from "./ui/device.js";
import {
  messageForFinalError,
  messageForOutage,
  messageForRefusal,
  messageForSignIn,
  STALL_WORTH_A_WORD_MS,
} from "./ui/messages.js";
import type { Preferences } from "./ui/preferences.js";
import { Refreshes } from "./ui/refreshes.js";
import { parseTime } from "./ui/time.js";
import { FRAMED, Visibility } from "./ui/visibility.js";
import { WORDS } from "./words/words.js";

const LOAD_RETRY_MS = 1000;
// Each edge takes up to 2 s to see that a lecture was added, released or given to a course.
const LOOKS_AT_A_REFUSED_LECTURE = 3;
const STALL_WORTH_A_PROBE_MS = 2000;
const IDLE_CHECK_MS = 1000;
const PROBE_FROM_HLS_MS = 10_000;
const SKIP_UNREADABLE_SECONDS = 10;
const LEAST_BUFFER_SECONDS = 10;
// Edges learn of a change to a lecture within seconds of each other.
const LOOKS_AT_A_MISSING_LECTURE = 10;

// Shared by all elements, as a page may replace one with another for the same lecture.
const departures = new Departures();
const sockets = new PageSockets(openChannel("convoy.used") ?? openFrameChannel("convoy.used"));
window.addEventListener("pagehide", () => sockets.onLeft());
const speakers = new Speakers(new URL(import.meta.url));
const hlsLibrary = new HlsLibrary(new URL("hls.js", import.meta.url));

export interface Diagnostics {
  edge?: string;
  /** Absent while no frames arrive. */
  stream?: number;
  shared: boolean;
  /** The stream runs a little fast or slow, to meet another. */
  steered: boolean;
  /** Of the picture on the screen. */
  rendition?: number;
  /** The video that the player tries to hold against the link's delays, in seconds. */
  cushion: number;
  secondsAhead: number;
  bufferedBytes: number;
  /** The last position that the cluster acknowledged, in seconds. */
  saved?: number;
}

export class ConvoyPlayer extends HTMLElement implements Credentials, ControlsOwner {
  static readonly observedAttributes = ["captions", "lecture", "server", "start", "token"];

  /** A page may set this before the element is defined, so it has no initial value here. */
  declare refreshToken?: () => Promise<string>;
  session?: Session;
  presentation?: Presentation;
  /** It takes the place of those two where they cannot work. */
  plain?: PlainPlayer;
  api?: Api;
  /** Present while the lecture waits for its release. */
  release?: Release;
  private readonly controls = new Controls(
    this.attachShadow({ mode: "open", delegatesFocus: true }),
    this,
  );
  private readonly device = new Device(this.controls);
  private readonly picture = new Visibility(this.controls.part("picture"));
  private readonly startMoment = new StartMoment(() => studentOf(this.token));
  /** The load has ended in a refusal, which another token may not meet. */
  private loadRefused = false;
  /** Ends when the lecture changes or the element leaves the page. */
  private lifetime?: AbortController;
  /** Play is wanted, and waits for the lecture or for the sound. */
  private playWhenReady = false;
  private playAskedAt = 0;
  private readonly playPromise = new PlayPromise();
  private announced = "pause";
  /** Since the latest play. */
  private hasMoved = false;
  private readonly refreshes = new Refreshes(() => this.onRefresh());
  private readonly fromTheBeginning = {
    label: WORDS.fromTheBeginning,
    run: (): void => this.playback?.seek(0),
  };
  private stalledSince = Infinity;
  private probedAt = -Infinity;
  /** By the network, as far as a probe has shown since the lecture last moved. */
  private socketsBlocked = false;
  /** The player has left HLS by itself, and has not moved since. */
  private returning = false;
  /** The play that waits was under way on HLS, and is no press. */
  private carriesOn = false;
  /** Of the viewing with which the lecture that is loading goes on. */
  private earlier?: Saver;
  /** What the page's running script has written: `lecture`, and a `start` that is new. */
  private readonly written = new Set<"lecture" | "start">();

  get token(): string {
    return this.getAttribute("token") ?? "";
  }

  set token(token: string) {
    this.setAttribute("token", token);
  }

  get paused(): boolean {
    return !this.playWhenReady && (this.playback?.paused ?? true);
  }

  get duration(): number {
    return (this.playback?.lecture.frames ?? NaN) / FRAMES_PER_SECOND;
  }

  get currentTime(): number {
    const lecture = this.getAttribute("lecture");
    const start = lecture === null ? undefined : this.startMoment.frameFor(lecture);
    return (this.playback?.position ?? start ?? 0) / FRAMES_PER_SECOND;
  }

  set currentTime(time: number) {
    // As a slider's value, it may be a text.
    const seconds = Number(time);
    if (!Number.isFinite(seconds)) throw new TypeError("currentTime must be a finite number");
    if (this.playback) this.playback.seek(seconds * FRAMES_PER_SECOND);
    else this.startMoment.set(seconds * FRAMES_PER_SECOND, this.getAttribute("lecture"));
  }

  get playbackRate(): number {
    return this.controls.preferences.speed / 100;
  }

  set playbackRate(rate: number) {
    const speed = SPEEDS.find((offered) => offered === rate * 100);
    if (!speed) throw new RangeError("playbackRate must be 0.75, 1, 1.25, 1.5, 1.75 or 2");
    this.controls.setSpeed(speed);
  }

  get diagnostics(): Diagnostics | undefined {
    if (!this.session?.viewing) return undefined;
    const { feed, buffer, saver, position, place, playhead } = this.session.viewing;
    const shown = buffer.at(place.onScreen ?? position);
    const { acknowledged } = saver;
    return {
      edge: feed.edge,
      stream: feed.flowing && feed.reception.stream !== 0 ? feed.reception.stream : undefined,
      shared: feed.flowing && feed.reception.shared,
      steered: feed.flowing && playhead.steered,
      rendition: shown && renditionOf(shown),
      cushion: playhead.cushion / 1000,
      secondsAhead: buffer.at(position) ? (buffer.end - position) / FRAMES_PER_SECOND : 0,
      bufferedBytes: buffer.bytes,
      saved: acknowledged === undefined ? undefined : acknowledged / FRAMES_PER_SECOND,
    };
  }

  get playback(): Session | PlainPlayer | undefined {
    return this.plain ?? this.session;
  }

  play(): Promise<void> {
    if (this.plain) return this.plain.play();
    if (this.paused) this.carriesOn = false;
    const promise = this.playPromise.get();
    this.playAskedAt = performance.now();
    this.startPlaying();
    return promise;
  }

  private startPlaying(): void {
    const { session } = this;
    this.playWhenReady = !session;
    if (this.loadRefused) this.reload();
    if (!session) return this.release?.onPlayPressed();
    const sound = this.presentation?.sound;
    sound?.wake();
    const play = (): void => {
      session.play(this.playAskedAt, !this.carriesOn);
      this.carriesOn = false;
      this.playPromise.resolve();
    };
    if (!sound?.mayBeBlocked) return play();
    // A lecture that ran on in silence would be saved as watched.
    this.playWhenReady = true;
    void sound.starts().then((started) => {
      if (this.session !== session || !this.playWhenReady) return;
      this.playWhenReady = false;
      if (started) return play();
      this.playPromise.reject("NotAllowedError", WORDS.blocked);
      this.controls.notice.show(WORDS.blocked, { until: "playing" });
    });
  }

  pause(): void {
    this.cancelPlay();
    this.playback?.pause();
  }

  private cancelPlay(error = "AbortError", why = "The play was interrupted."): void {
    this.playWhenReady = false;
    this.playPromise.reject(error, why);
  }

  onPreferences({ muted, volume, language, quality, speed }: Preferences): void {
    const [playbackRate, defaultPlaybackRate] = [speed / 100, speed / 100];
    if (this.plain)
      Object.assign(this.controls.part("plain"), { playbackRate, defaultPlaybackRate });
    const { session, presentation } = this;
    const sound = presentation?.sound;
    const wasSilenced = sound?.silenced;
    sound?.setVolume(muted ? 0 : volume);
    if (!session) return;
    session.setQuality(quality);
    presentation?.setLanguage(session.lecture, language);
    if (session.paused || !sound?.silenced) return;
    sound.wake();
    // A lecture that began muted has needed no leave to make sound, so unmuting is judged as a play.
    if (wasSilenced || !sound.mayBeBlocked) return;
    void sound.starts().then((started) => {
      if (started || this.session !== session || !sound.silenced) return;
      session.pause();
      this.controls.notice.show(WORDS.blocked, { until: "playing" });
    });
  }

  connectedCallback(): void {
    this.takeOverEarlyProperties();
    if (!this.lifetime) this.reload();
  }

  /** A script that ran before this one has made them the element's own, which hides the setters. */
  private takeOverEarlyProperties(): void {
    for (const name of ["token", "currentTime", "playbackRate"] as const) {
      if (!Object.hasOwn(this, name)) continue;
      const value = this[name];
      Reflect.deleteProperty(this, name);
      try {
        Reflect.set(this, name, value);
      } catch (error) {
        reportError(error);
      }
    }
  }

  private reload(): void {
    this.unload();
    const { signal } = (this.lifetime = new AbortController());
    document.addEventListener("visibilitychange", () => this.onVisibilityChange(), { signal });
    window.addEventListener("focus", () => this.playback?.checkPlaces(), { signal });
    // On its way to another site, Firefox ends a page's connections before `pagehide`.
    for (const leaving of ["beforeunload", "pagehide"])
      window.addEventListener(leaving, () => this.playback?.savePlace(), { signal });
    this.addEventListener("pointerup", () => this.presentation?.sound?.wake(), { signal });
    // After the page's script has finished setting attributes.
    queueMicrotask(() => void this.load(signal));
  }

  disconnectedCallback(): void {
    // A page that only moves the element has put it back by then.
    queueMicrotask(() => {
      if (this.isConnected) return;
      this.pause();
      // After the `pause` event, whose listeners may want the place.
      queueMicrotask(() => {
        if (this.isConnected) return;
        this.unload();
        this.lifetime = undefined;
      });
    });
  }

  attributeChangedCallback(name: string, old: string | null, value: string | null): void {
    if (name === "token") return this.onToken();
    if (name === "captions") return this.controls.suggestLanguage(value);
    if (name !== "start") {
      if (this.lifetime && (value !== old || this.loadRefused)) this.reload();
      if (name === "lecture") this.onWritten(name);
      return;
    }
    const frame = parseTime(value);
    this.startMoment.set(frame, null);
    if (frame !== undefined && !this.playback?.saver) this.playback?.startAt(frame);
    if (frame !== undefined && value !== old) this.onWritten(name);
    // It belongs to the lecture that is named when the page's script has finished.
    queueMicrotask(() => this.claimStart());
  }

  /** The two together name a moment to open, even in the lecture that is playing. */
  private onWritten(name: "lecture" | "start"): void {
    this.written.add(name);
    queueMicrotask(() => this.written.clear());
    if (this.written.size === 2 && this.playback?.saver) this.reload();
  }

  /** A viewing is one student's, so the next student's lecture is loaded anew. */
  private onToken(): void {
    const { api } = this;
    if (!api) return;
    if (api.studentChanged) this.cancelPlay();
    if (api.studentChanged || this.loadRefused) this.reload();
    else api.keepToken();
  }

  private onVisibilityChange(): void {
    // A phone may discard a hidden page without another word.
    if (document.hidden) return this.playback?.savePlace();
    this.playback?.checkPlaces();
    this.describeAnew();
  }

  private describeAnew(): void {
    this.session?.describeAnew().then(
      () => this.onPreferences(this.controls.preferences),
      // The player says what is wrong when it next needs frames.
      () => undefined,
    );
  }

  private unload(): void {
    this.lifetime?.abort();
    this.plain = this.api = undefined;
    this.closeSession();
  }

  private closeSession(): void {
    this.session?.close();
    this.presentation?.close();
    this.session = this.presentation = this.release = this.earlier = undefined;
    this.loadRefused = this.hasMoved = this.returning = this.carriesOn = false;
    this.announced = "pause";
    this.device.follow(undefined);
    this.controls.onSessionClosed();
    this.controls.mirror.close();
    this.controls.notice.hide();
    this.controls.render();
  }

  private async load(signal: AbortSignal): Promise<void> {
    const lecture = this.getAttribute("lecture");
    if (lecture === null || signal.aborted) return;
    if (!/^\d{1,9}$/.test(lecture)) return this.refuseLoad(WORDS.notFound);
    const server = serverAddress(this.getAttribute("server"), import.meta.url);
    if (!server) return this.refuseLoad(WORDS.badServer);
    const api = new Api(server, this);
    this.api = api;
    const backoff = new Backoff(CLOCKS);
    for (let refusals = 0; !signal.aborted;) {
      const { token } = api;
      try {
        // Until then, looking costs the store nothing.
        if (this.release?.due === false) await api.json(`lectures/${lecture}`);
        const session = await Session.open(api, this.sessionOptions());
        const decodable = await canDecode(session.lecture);
        if (signal.aborted) return session.close();
        this.loadRefused = false;
        // The page may have set it while the lecture was loading.
        const frame = this.claimStart();
        if (frame !== undefined) session.startAt(frame);
        if (decodable) return this.present(api, session);
        if (!session.lecture.downloads) {
          session.close();
          return this.refuseLoad(isSecureContext ? WORDS.picture : WORDS.insecure);
        }
        this.fallToPlain(session);
        return void this.dispatchEvent(new CustomEvent("ready", { detail: session.lecture }));
      } catch (error) {
        if (signal.aborted) return;
        this.loadRefused = false;
        const final = messageForFinalError(error);
        this.controls.notice.show(final ?? messageForOutage(error));
        if (error instanceof HttpError && error.opensIn !== undefined) {
          void api.findEdges();
          await this.awaitRelease(error.opensIn, signal);
          continue;
        }
        this.release = undefined;
        this.controls.render();
        // The page's `refreshToken` may do better next time.
        const ofToken = error instanceof HttpError && error.status === 401;
        if (final !== undefined && !(ofToken && this.refreshToken) && token === api.token) {
          this.refuseLoad(final);
          if (ofToken || ++refusals === LOOKS_AT_A_REFUSED_LECTURE) return;
        }
        await delay(backoff.afterFailure(LOAD_RETRY_MS) - performance.now());
      }
    }
  }

  private refuseLoad(why: string): void {
    this.loadRefused = true;
    this.controls.notice.show(why);
    this.cancelPlay("NotSupportedError", why);
  }

  private awaitRelease(opensIn: number, signal: AbortSignal): Promise<void> {
    const onDue = (): void => {
      if (signal.aborted) return;
      this.controls.notice.hide();
      this.controls.render();
    };
    this.release = new Release({ wantsToPlay: () => this.playWhenReady, onDue });
    this.controls.render();
    return this.release.wait(opensIn);
  }

  private sessionOptions(): SessionOptions {
    const wanted = parseFloat(this.getAttribute("buffer") ?? "");
    const seconds = Number.isNaN(wanted) ? DEFAULT_LIMITS.seconds : wanted;
    return {
      lecture: Number(this.getAttribute("lecture")),
      frame: this.claimStart(),
      skipsGlances: this.hasAttribute("skipglances"),
      speed: this.controls.preferences.speed,
      quality: this.controls.preferences.quality,
      limits: { ...DEFAULT_LIMITS, seconds: Math.max(seconds, LEAST_BUFFER_SECONDS) },
      departures,
      sockets,
      client: clientNumber(),
      putAway: offersPutAway(),
      earlier: this.earlier,
      onTick: () => this.onTick(),
      onTrouble: (trouble) => this.onTrouble(trouble),
    };
  }

  private claimStart(): number | undefined {
    const lecture = this.getAttribute("lecture");
    return lecture === null ? undefined : this.startMoment.claim(lecture);
  }

  private present(api: Api, session: Session): void {
    this.session = session;
    this.release = this.earlier = undefined;
    const { notice, mirror, preferences } = this.controls;
    notice.hide();
    this.presentation = new Presentation(api, session.lecture, {
      canvas: this.controls.part("picture"),
      captionBox: this.controls.part("captions"),
      speakers,
      playsAtOnce: this.playWhenReady,
      drawsCaptions: () => mirror.away && preferences.captions,
      onPainted: (frame) => this.dispatchEvent(new CustomEvent("frame", { detail: frame })),
      onDrawn: () => mirror.onDrawn(),
      onTick: () => session.tick(),
      onSilenced: () => session.pause(),
      onFailure: (part) => this.session === session && notice.show(WORDS[part]),
      onOutdated: () => this.describeAnew(),
      onMended: (part) => notice.isShowing(WORDS[part]) && notice.hide(),
    });
    this.onPreferences(this.controls.preferences);
    // The page may have set it while the lecture was loading.
    const { speed } = this.controls.preferences;
    if (speed !== session.speed) void session.setSpeed(speed);
    if (!this.returning) this.dispatchEvent(new CustomEvent("ready", { detail: session.lecture }));
    if (this.playWhenReady) this.startPlaying();
    // After any play that the page makes as soon as the lecture is ready.
    setTimeout(() => {
      session.tick();
      session.warmUp();
    });
    void this.fetchHlsWhenIdle(session);
  }

  /** The edge that has it may be gone when it is needed. It must not hold up frames on a slow link. */
  private async fetchHlsWhenIdle(session: Session): Promise<void> {
    for (await delay(IDLE_CHECK_MS); session === this.session; await delay(IDLE_CHECK_MS)) {
      if (!session.lecture.downloads) continue;
      if (this.paused ? !session.viewing?.fed : session.linkIsAmple) return hlsLibrary.fetchEarly();
    }
  }

  private fallToPlain(session: Session): void {
    const { lecture, viewing } = session;
    const playing = !this.paused;
    const { notice, preferences } = this.controls;
    const { muted, volume } = preferences;
    const video = Object.assign(this.controls.part<HTMLVideoElement>("plain"), { muted, volume });
    const focused = this.matches(":focus-within");
    let trouble: string | undefined;
    this.plain = new PlainPlayer(video, session.handOver(), {
      playing,
      captions: preferences.captions ? captionLanguage(lecture, preferences.language) : undefined,
      library: hlsLibrary,
      signal: this.lifetime!.signal,
      onEvent: (type) =>
        type === "playing" ? this.onMoving() : void this.dispatchEvent(new Event(type)),
      onTick: () => this.controls.render(),
      onLinked: () => {
        if (trouble && notice.isShowing(trouble)) notice.show(WORDS.plain, { until: "read" });
        this.controls.render();
      },
      onTrouble: (message) => notice.show((trouble = message), { until: "playing" }),
      onPlaceUnknown: () =>
        notice.show((trouble = messageForRefusal("no_quorum", true)), {
          action: this.fromTheBeginning,
        }),
      onReplaced: () => this.offerNewRecording(),
    });
    if (playing && !viewing && !this.carriesOn) this.plain.press();
    this.playWhenReady = false;
    this.playPromise.resolve();
    this.closeSession();
    this.onPreferences(preferences);
    notice.show(WORDS.plain, { until: "read" });
    if (focused) video.focus({ preventScroll: true });
  }

  private async probeNetwork(now: number): Promise<void> {
    const { session, api } = this;
    const due = sockets.failing && now > this.probedAt + STALL_WORTH_A_WORD_MS;
    if (!due || !session) return;
    this.probedAt = now;
    if (!session.lecture.downloads) {
      // Each look is a failed handshake more, which a page that has had a socket may need.
      if (sockets.quickestHandshake !== undefined) return;
      return void (this.socketsBlocked ||= await onlyHttpGetsThrough(api!, session.lecture.id));
    }
    const refused = await onlyHlsGetsThrough(api!, session.lecture.id);
    if (!refused || !sockets.failing || session !== this.session) return;
    this.fallToPlain(session);
    await this.returnFromPlain();
  }

  /** The student may reach another network, and the usual player can do more. */
  private async returnFromPlain(): Promise<void> {
    const { plain, api } = this;
    const { id: lecture, recording } = plain!.lecture;
    for (let admitted = false; !admitted;) {
      await delay(PROBE_FROM_HLS_MS);
      if (plain !== this.plain) return;
      const { speed } = this.controls.preferences;
      const play = { lecture, recording: recording || undefined, frame: plain!.position, speed };
      // A save must not wait for the lecture to load again.
      const owesSave = (): boolean => plain!.paused && plain!.saver?.unsettled !== undefined;
      admitted = (await isAdmitted(api!, play)) && !owesSave();
    }
    if (plain !== this.plain) return;
    this.reloadInPlace(!this.paused);
    this.returning = this.carriesOn = true;
  }

  /** Somebody else may have taken the room that the probe found. Each try would stop the lecture. */
  private async giveUpReturning(): Promise<void> {
    const { session } = this;
    await delay(LOAD_RETRY_MS);
    if (!this.returning || this.paused || !session || session !== this.session) return;
    this.fallToPlain(session);
  }

  private reloadInPlace(plays: boolean): void {
    if (this.plain) this.controls.keepSettingsOf(this.plain);
    // Hidden, it would still keep every click and key from the rest of the page.
    if (this.shadowRoot!.fullscreenElement?.id === "plain") void document.exitFullscreen();
    const { ownPlace: place, saver } = this.playback ?? {};
    if (place !== undefined) this.startMoment.keep(place, this.getAttribute("lecture"));
    this.playWhenReady = plays;
    this.playAskedAt = performance.now();
    this.reload();
    this.earlier = saver;
  }

  private onMoving(): void {
    this.controls.notice.onPlaying();
    if (!this.hasMoved) this.startMoment.spend(this.getAttribute("lecture")!);
    this.hasMoved = true;
    this.returning = this.socketsBlocked = false;
  }

  private onTick(): void {
    const { mirror } = this.controls;
    this.refreshes.request(mirror.away);
    this.device.follow(this.session);
    // A page may have many frames, and an edge allows a student 16 connections.
    this.session?.setFrugal(FRAMED && this.picture.scrolledAway && !mirror.away);
    if (this.session?.soundOnly) mirror.close();
    const neverOpened = sockets.failing && sockets.quickestHandshake === undefined;
    if (neverOpened && this.session?.lecture.downloads) hlsLibrary.fetchEarly();
    const viewing = this.session?.viewing;
    if (!viewing) return;
    viewing.place.setWatched(this.picture.inWindow && !this.refreshes.heldBack);
    // A first frame does not wait for the video.
    if (viewing.paused || viewing.playhead.moving)
      mirror.follow(!viewing.paused && !this.session?.soundOnly);
    this.presentation?.sound?.follow(viewing);
    this.watchForStall(viewing);
    const state = viewing.ended ? "ended" : viewing.paused ? "pause" : "play";
    if (state === this.announced) return;
    // Only what was playing can pause.
    const events = this.announced === "play" ? ["pause"] : [];
    if (state !== "pause") events.push(state);
    this.announced = state;
    if (state === "play") this.hasMoved = false;
    // A listener may call the player, which is in the middle of a tick.
    queueMicrotask(() => events.forEach((type) => this.dispatchEvent(new Event(type))));
  }

  private watchForStall({ paused, playhead, feed }: Viewing): void {
    const { notice } = this.controls;
    const now = performance.now();
    if (playhead.moving) this.onMoving();
    if (paused) notice.onPaused();
    this.stalledSince = paused || playhead.moving ? Infinity : Math.min(this.stalledSince, now);
    // A network that has let one through is seldom the cause.
    const opened = sockets.quickestHandshake !== undefined;
    if (now > this.stalledSince + (opened ? STALL_WORTH_A_WORD_MS : STALL_WORTH_A_PROBE_MS))
      void this.probeNetwork(now);
    if (now <= this.stalledSince + STALL_WORTH_A_WORD_MS) return;
    this.stalledSince = now;
    this.session?.explainStall();
    if (!notice.isShowing("") && !notice.isShowing(WORDS.stalled)) return;
    if (feed.unreadable) this.offerToSkip();
    else notice.show(WORDS.stalled, { until: "not waiting" });
  }

  private offerToSkip(): void {
    const run = (): void => void (this.currentTime += SKIP_UNREADABLE_SECONDS);
    this.controls.notice.show(WORDS.unreadable, {
      until: "not waiting",
      action: { label: WORDS.skipAhead, run },
    });
  }

  private offerNewRecording(): void {
    const run = (): void => this.reloadInPlace(true);
    this.controls.notice.show(WORDS.replaced, { action: { label: WORDS.playIt, run } });
  }

  private onRefresh(): void {
    const { session } = this;
    if (session?.paused === false) session.tick();
    session?.setShownWidth(
      this.controls.layout.shownWidth(session.lecture.picture ?? SYNTHETIC_SIZE),
    );
    if (session) this.presentation?.refresh(session);
    this.controls.render();
  }

  private tokenNotice(): string {
    return messageForSignIn(this.api?.refusal);
  }

  private onTrouble(trouble: Parameters<SessionOptions["onTrouble"]>[0]): void {
    if (trouble.kind === "refused")
      this.onRefused(trouble.cause ?? trouble.reason, trouble.retrying);
    else this.controls.notice.show(this.tokenNotice(), { until: "playing" });
  }

  /** An edge refuses a lecture whose release has been put off as it does one that is gone. */
  private async lookForRelease(): Promise<void> {
    const { session } = this;
    for (let look = 0; look < LOOKS_AT_A_MISSING_LECTURE; look++) {
      const error = await session?.describeAnew().catch((failure: unknown) => failure);
      if (this.session !== session || !session?.paused) return;
      if (error instanceof HttpError && error.opensIn !== undefined) return this.reload();
      if (messageForFinalError(error) !== undefined) return;
      await delay(LOAD_RETRY_MS);
    }
  }

  private onRefused(reason: string, retrying: boolean): void {
    const { notice } = this.controls;
    const viewing = this.session?.viewing;
    if (reason === "replaced") return this.offerNewRecording();
    if (reason === "not_found") void this.lookForRelease();
    if (retrying && this.returning) void this.giveUpReturning();
    const blocked = reason === "unreachable" && this.socketsBlocked;
    const text = blocked ? WORDS.socketsBlocked : messageForRefusal(reason, retrying);
    if (!retrying) {
      // After a change of speed or quality, its menu must go back. The viewing is in mid-step now.
      queueMicrotask(() => {
        if (!viewing || !this.session) return;
        this.controls.keepQuality(this.session);
        this.controls.setSpeed(viewing.speed);
      });
      return notice.show(text, { until: isFinal(reason) ? "playing" : "read" });
    }
    // A paused seek has left the screen blank.
    if (
      viewing?.paused &&
      !viewing.ended &&
      !viewing.buffer.at(viewing.pictured) &&
      !this.session?.still
    )
      return notice.isShowing("") ? notice.show(text, { until: "read" }) : undefined;
    // Trouble that the buffer hides is not worth a word.
    if (viewing?.playhead.moving || viewing?.paused || notice.isShowing(this.tokenNotice())) return;
    if (viewing?.feed.unreadable) return this.offerToSkip();
    const action = reason === "no_quorum" ? this.fromTheBeginning : undefined;
    notice.show(text, { until: "not waiting", action });
  }
}

customElements.define("convoy-player", ConvoyPlayer);

declare global {
  interface HTMLElementTagNameMap {
    "convoy-player": ConvoyPlayer;
  }
}
