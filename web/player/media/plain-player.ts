import type Hls from "hls.js";
import { type Api, delay, firstFrame, HttpError, type Lecture, resumedAt } from "../api.js";
import { linkToCopy } from "../copies.js";
import { Backoff } from "../core/pacing.js";
import { FRAMES_PER_SECOND, NORMAL_SPEED } from "../core/protocol.js";
import type { Moment, Sitting } from "../core/saver.js";
import { TOKEN_CHECK_MS } from "../session.js";
import { messageForFinalError } from "../ui/messages.js";
import { WORDS } from "../words/words.js";
import type { HlsLibrary } from "./hls-library.js";

const RETRY_MS = 2000;
// The copies are being made, or another link will do.
const NO_COPY_NOW = [409, 410];
// hls.js would try every other size of picture first, under the same link.
const LINK_REFUSED = [401, 403, 404, ...NO_COPY_NOW];

export interface PlainOptions {
  /** Absent until the store has said where the student left off. */
  frame?: number;
  playing: boolean;
  /** The student's last press of Play, if the usual player knows of one. */
  pressed?: Moment;
  /** The language of the captions that show, if any do. */
  captions?: string;
  library: HlsLibrary;
  /** Ends it. */
  signal: AbortSignal;
  onEvent: (type: string) => void;
  /** The copies are there, and `lecture` is up to date. */
  onLinked: () => void;
  onTrouble: (message: string) => void;
  onPlaceUnknown: () => void;
  onReplaced: () => void;
}

function now(): Moment {
  return { at: performance.now(), wallTime: Date.now() };
}

/** Plays HLS in the browser's own player, where Convoy's cannot run. It saves no place. */
export class PlainPlayer {
  private hls?: Hls;
  /** The video cannot be asked or told anything meanwhile, so `options` has its state. */
  private loading = true;
  /** The video is being told to play on after a load, which is no press. */
  private goingOn = false;
  private pausedAt = now();
  private beganAt?: number;

  constructor(
    private readonly video: HTMLVideoElement,
    private readonly api: Api,
    public lecture: Lecture,
    private readonly options: PlainOptions,
  ) {
    const { signal } = options;
    this.beganAt = options.frame;
    video.addEventListener("play", () => this.goingOn || (options.pressed = now()), { signal });
    video.addEventListener("pause", () => (this.pausedAt = now()), { signal });
    for (const type of ["play", "pause", "ended", "playing"])
      video.addEventListener(type, () => options.onEvent(type), { signal });
    video.addEventListener("loadedmetadata", () => this.onLoaded(), { signal });
    const renewals = setInterval(() => api.renewTokenIfExpiring(), TOKEN_CHECK_MS);
    signal.addEventListener("abort", () => {
      clearInterval(renewals);
      this.detach();
    });
    void this.run();
  }

  get paused(): boolean {
    return this.loading ? !this.options.playing : this.video.paused;
  }

  /** A frame of the lecture. The video's own times begin at its trim. */
  get position(): number {
    if (this.loading) return this.options.frame ?? firstFrame(this.lecture);
    return firstFrame(this.lecture) + Math.round(this.video.currentTime * FRAMES_PER_SECOND);
  }

  /** The position, unless that is still to be looked up. */
  get ownPlace(): number | undefined {
    return this.options.frame === undefined ? undefined : this.position;
  }

  get sitting(): Sitting {
    const unsaved = this.paused && this.ownPlace !== this.beganAt;
    return { pressed: this.options.pressed ?? now(), paused: unsaved ? this.pausedAt : undefined };
  }

  get captions(): string | undefined {
    if (this.loading) return this.options.captions;
    return Array.from(this.video.textTracks).find(({ mode }) => mode === "showing")?.language;
  }

  seek(frame: number): void {
    this.options.frame = frame;
    if (!this.loading) this.video.currentTime = this.wantedTime;
  }

  async play(): Promise<void> {
    if (this.paused) this.options.pressed = now();
    this.options.playing = true;
    if (!this.loading) await this.video.play();
  }

  pause(): void {
    if (!this.paused) this.pausedAt = now();
    this.options.playing = false;
    this.video.pause();
  }

  private get wantedTime(): number {
    return Math.max((this.options.frame ?? 0) - firstFrame(this.lecture), 0) / FRAMES_PER_SECOND;
  }

  private onLoaded(): void {
    this.loading = false;
    this.video.currentTime = this.wantedTime;
    for (const track of Array.from(this.video.textTracks))
      if (track.language === this.options.captions) track.mode = "showing";
    if (!this.options.playing) return;
    this.goingOn = true;
    const done = (): void => void (this.goingOn = false);
    // If the browser wants a click, it shows its own button.
    this.video.play().then(done, done);
  }

  /** After each failure it goes on with a new link, as the last may have expired or lost its edge. */
  private async run(): Promise<void> {
    const { api, lecture, options } = this;
    const backoff = new Backoff({ now: () => performance.now(), random: Math.random });
    while (!options.signal.aborted) {
      try {
        const link = await linkToCopy(api, lecture.id, "hls");
        const { token } = api;
        const latest = await api.json<Lecture>(`lectures/${lecture.id}`);
        options.signal.throwIfAborted();
        if (latest.recording !== lecture.recording) return options.onReplaced();
        this.lecture = latest;
        if (options.frame === undefined) await this.lookUpPlace();
        if (options.frame === undefined) options.onPlaceUnknown();
        else {
          options.onLinked();
          await this.playUntilFailure(link);
          // A link ends with its token, and the next token is here already.
          if (token !== api.token) continue;
        }
      } catch (error) {
        if (options.signal.aborted) return;
        const status = error instanceof HttpError ? error.status : 0;
        const final = NO_COPY_NOW.includes(status) ? undefined : messageForFinalError(error);
        options.onTrouble(final ?? WORDS.stalled);
        // The page may soon bring another token. A lecture may open again at any time.
        if (final !== undefined && status !== 401) options.playing = false;
      }
      await delay(backoff.afterFailure(RETRY_MS) - performance.now());
    }
  }

  private async lookUpPlace(): Promise<void> {
    const { api, lecture, options } = this;
    const { places } = await api.start(lecture.id, NORMAL_SPEED);
    options.signal.throwIfAborted();
    if (places) options.frame ??= this.beganAt = resumedAt(lecture, places[0]?.frame);
  }

  private async playUntilFailure(link: string): Promise<void> {
    const { video, options } = this;
    const Player = await options.library.load();
    options.signal.throwIfAborted();
    await new Promise((failed) => {
      video.onerror = failed;
      if (!Player) return void (video.src = link);
      // A worker would need an exception in the page's security policy.
      this.hls = new Player({ startPosition: this.wantedTime, enableWorker: false });
      this.hls.on(Player.Events.ERROR, (_, { fatal, response }) => {
        if (fatal || LINK_REFUSED.includes(response?.code ?? 0)) failed(undefined);
      });
      this.hls.loadSource(link);
      this.hls.attachMedia(video);
    });
    video.defaultPlaybackRate = video.playbackRate;
    Object.assign(options, {
      frame: this.position,
      playing: !this.paused,
      captions: this.captions,
    });
    this.detach();
  }

  private detach(): void {
    this.loading = true;
    this.hls?.destroy();
    this.hls = undefined;
    this.video.removeAttribute("src");
    this.video.load();
  }
}
