// The <convoy-player> element. docs/player.md describes its attributes, properties and events.

import { Api, type Credentials, delay } from "./api.js";
import { Departures } from "./core/departures.js";
import { DEFAULT_LIMITS } from "./core/frame-buffer.js";
import { Backoff } from "./core/pacing.js";
import { FRAMES_PER_SECOND, SPEEDS } from "./core/protocol.js";
import type { Viewing } from "./core/viewing.js";
import { canDecode, Presentation } from "./media/presentation.js";
import { Session, type SessionOptions } from "./session.js";
import { Controls, type ControlsOwner } from "./ui/controls.js";
import { messageForFinalError, messageForRefusal, MESSAGES } from "./ui/messages.js";
import type { Preferences } from "./ui/preferences.js";
import { parseTime } from "./ui/time.js";

const LOAD_RETRY_MS = 1000;
const STALL_WORTH_A_WORD_MS = 8000;
const SKIP_UNREADABLE_SECONDS = 10;
const LEAST_BUFFER_SECONDS = 10;

// Shared by all elements, as a page may replace one with another for the same lecture.
const departures = new Departures();

export interface Diagnostics {
  edge?: string;
  /** Absent while no frames arrive. */
  stream?: number;
  shared: boolean;
  secondsAhead: number;
  bufferedBytes: number;
  /** The last position that the cluster acknowledged, in seconds. */
  saved?: number;
}

export class ConvoyPlayer extends HTMLElement implements Credentials, ControlsOwner {
  static readonly observedAttributes = ["lecture", "server"];

  /** A page may set this before the element is defined, so it has no initial value here. */
  declare refreshToken?: () => Promise<string>;
  session?: Session;
  private readonly controls = new Controls(
    this.attachShadow({ mode: "open", delegatesFocus: true }),
    this,
  );
  private presentation?: Presentation;
  /** Ends when the lecture changes or the element leaves the page. */
  private lifetime?: AbortController;
  private playWhenReady = false;
  private announced = "pause";
  private animation = 0;
  private stalledSince = Infinity;

  get token(): string {
    return this.getAttribute("token") ?? "";
  }

  set token(token: string) {
    this.setAttribute("token", token);
  }

  get paused(): boolean {
    return this.session?.paused ?? true;
  }

  get duration(): number {
    return (this.session?.lecture.frames ?? NaN) / FRAMES_PER_SECOND;
  }

  get currentTime(): number {
    return (this.session?.position ?? 0) / FRAMES_PER_SECOND;
  }

  set currentTime(seconds: number) {
    if (!Number.isFinite(seconds)) throw new TypeError("currentTime must be a finite number");
    if (this.session) this.session.seek(seconds * FRAMES_PER_SECOND);
    else this.setAttribute("start", String(seconds));
  }

  get playbackRate(): number {
    return (this.session?.speed ?? this.controls.preferences.speed) / 100;
  }

  set playbackRate(rate: number) {
    const speed = SPEEDS.find((offered) => offered === rate * 100);
    if (!speed) throw new RangeError("playbackRate must be 0.75, 1, 1.25, 1.5, 1.75 or 2");
    this.controls.setSpeed(speed);
  }

  get diagnostics(): Diagnostics | undefined {
    if (!this.session?.viewing) return undefined;
    const { feed, buffer, saver, position } = this.session.viewing;
    const { acknowledged } = saver;
    return {
      edge: feed.edge,
      stream: feed.flowing && feed.stream !== 0 ? feed.stream : undefined,
      shared: feed.flowing && feed.shared,
      secondsAhead: buffer.at(position) ? (buffer.end - position) / FRAMES_PER_SECOND : 0,
      bufferedBytes: buffer.bytes,
      saved: acknowledged === undefined ? undefined : acknowledged / FRAMES_PER_SECOND,
    };
  }

  play(): void {
    this.playWhenReady = !this.session;
    this.presentation?.sound?.wake();
    this.session?.play();
  }

  pause(): void {
    this.playWhenReady = false;
    this.session?.pause();
  }

  onPreferences({ muted, volume }: Preferences): void {
    this.presentation?.sound?.setVolume(muted ? 0 : volume);
  }

  connectedCallback(): void {
    this.unload();
    const { signal } = (this.lifetime = new AbortController());
    // A phone may discard a hidden page without another word.
    document.addEventListener("visibilitychange", () => this.session?.savePlace(), { signal });
    window.addEventListener("pagehide", () => this.session?.savePlace(), { signal });
    this.addEventListener("pointerup", () => this.presentation?.sound?.wake(), { signal });
    // After the page's script has finished setting attributes.
    queueMicrotask(() => void this.load(signal));
  }

  disconnectedCallback(): void {
    this.unload();
    this.lifetime = undefined;
  }

  attributeChangedCallback(): void {
    if (this.lifetime) this.connectedCallback();
  }

  private unload(): void {
    this.lifetime?.abort();
    this.session?.close();
    this.presentation?.close();
    this.session = this.presentation = undefined;
    this.controls.notice.hide();
    this.controls.render();
  }

  private async load(signal: AbortSignal): Promise<void> {
    const lecture = this.getAttribute("lecture");
    if (lecture === null) return;
    if (!/^\d{1,9}$/.test(lecture)) return this.controls.notice.show(MESSAGES.notFound);
    const api = new Api(new URL(this.getAttribute("server") ?? "/", import.meta.url), this);
    const backoff = new Backoff({ now: () => performance.now(), random: Math.random });
    while (!signal.aborted) {
      try {
        const session = await Session.open(api, this.sessionOptions());
        const decodable = await canDecode(session.lecture);
        if (decodable && !signal.aborted) return this.present(api, session);
        session.close();
        if (signal.aborted) return;
        return this.controls.notice.show(isSecureContext ? MESSAGES.picture : MESSAGES.insecure);
      } catch (error) {
        if (signal.aborted) return;
        const final = messageForFinalError(error);
        this.controls.notice.show(final ?? MESSAGES.unreachable);
        if (final) return;
        await delay(backoff.afterFailure(LOAD_RETRY_MS) - performance.now());
      }
    }
  }

  private sessionOptions(): SessionOptions {
    const seconds = Number(this.getAttribute("buffer") ?? NaN) || DEFAULT_LIMITS.seconds;
    return {
      lecture: Number(this.getAttribute("lecture")),
      frame: this.startFrame(),
      speed: this.controls.preferences.speed,
      limits: { ...DEFAULT_LIMITS, seconds: Math.max(seconds, LEAST_BUFFER_SECONDS) },
      departures,
      onTick: () => this.onTick(),
      onTrouble: (trouble) => this.onTrouble(trouble),
    };
  }

  private startFrame(): number | undefined {
    return parseTime(this.getAttribute("start") ?? new URLSearchParams(location.search).get("t"));
  }

  private present(api: Api, session: Session): void {
    this.session = session;
    this.controls.notice.hide();
    this.presentation = new Presentation(api, session.lecture, {
      canvas: this.controls.part("picture"),
      captionBox: this.controls.part("captions"),
      soundWorklet: new URL("sound-worklet.js", import.meta.url),
      onPainted: (frame) => this.dispatchEvent(new CustomEvent("frame", { detail: frame })),
      onTick: () => session.tick(),
      onFailure: (part) => this.session === session && this.controls.notice.show(MESSAGES[part]),
    });
    this.onPreferences(this.controls.preferences);
    // The page may have set these while the lecture was loading.
    const frame = this.startFrame();
    if (frame !== undefined) session.seek(frame);
    const { speed } = this.controls.preferences;
    if (speed !== session.speed) void session.setSpeed(speed);
    this.dispatchEvent(new CustomEvent("ready", { detail: session.lecture }));
    if (this.playWhenReady) this.play();
  }

  private onTick(): void {
    this.animation ||= requestAnimationFrame(() => this.onRefresh());
    const viewing = this.session?.viewing;
    if (!viewing) return;
    this.presentation?.sound?.follow(viewing);
    this.watchForStall(viewing);
    const state = viewing.ended ? "ended" : viewing.paused ? "pause" : "play";
    if (state === this.announced) return;
    this.announced = state;
    // A listener may call the player, which is in the middle of a tick.
    queueMicrotask(() => this.dispatchEvent(new Event(state)));
  }

  private watchForStall({ paused, playhead, feed }: Viewing): void {
    const { notice } = this.controls;
    const now = performance.now();
    if (playhead.moving) notice.onPlaying();
    this.stalledSince = paused || playhead.moving ? Infinity : Math.min(this.stalledSince, now);
    if (now <= this.stalledSince + STALL_WORTH_A_WORD_MS) return;
    this.stalledSince = now;
    this.session?.explainStall();
    if (!notice.isShowing("")) return;
    if (!feed.flowing) return notice.show(MESSAGES.stalled, { until: "playing" });
    // The edge is alive and owes frames, so it is the stream server that cannot read them.
    const run = (): void => void (this.currentTime += SKIP_UNREADABLE_SECONDS);
    notice.show(MESSAGES.unreadable, { until: "playing", action: { label: "Skip ahead", run } });
  }

  private onRefresh(): void {
    const { session } = this;
    this.animation = 0;
    if (session?.paused === false) session.tick();
    if (session?.viewing) this.presentation?.refresh(session.viewing);
    this.controls.render();
  }

  private onTrouble(trouble: Parameters<SessionOptions["onTrouble"]>[0]): void {
    if (trouble.kind === "refused") this.onRefused(trouble.reason, trouble.retrying);
    else this.controls.notice.show(MESSAGES.expired, { until: "playing" });
  }

  private onRefused(reason: string, retrying: boolean): void {
    const { notice } = this.controls;
    const viewing = this.session?.viewing;
    const text = messageForRefusal(reason, retrying);
    if (!retrying) {
      // If it was a change of speed, the menu must go back. The viewing is in mid-step now.
      queueMicrotask(() => viewing && this.controls.setSpeed(viewing.speed));
      return notice.show(text, { until: viewing?.stopped ? "playing" : "read" });
    }
    // Trouble that the buffer hides is not worth a word.
    if (viewing?.playhead.moving || viewing?.paused || notice.isShowing(MESSAGES.expired)) return;
    const fromStart = { label: "Start from the beginning", run: () => this.session?.seek(0) };
    notice.show(text, { until: "playing", action: reason === "no_quorum" ? fromStart : undefined });
  }
}

customElements.define("convoy-player", ConvoyPlayer);

declare global {
  interface HTMLElementTagNameMap {
    "convoy-player": ConvoyPlayer;
  }
}
