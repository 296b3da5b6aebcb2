import type Hls from "hls.js";
import {
  type Api,
  continuable,
  delay,
  firstFrame,
  HttpError,
  type Lecture,
  resumedAt,
} from "../api.js";
import { linkToCopy } from "../copies.js";
import type { Offer, OtherPlaces } from "../core/other-places.js";
import { Backoff } from "../core/pacing.js";
import type { PlaceTrouble } from "../core/place.js";
import { FRAMES_PER_SECOND, NORMAL_SPEED } from "../core/protocol.js";
import type { Device, Saver } from "../core/saver.js";
import { TOKEN_CHECK_MS } from "../session.js";
import { messageForFinalError } from "../ui/messages.js";
import { WORDS } from "../words/words.js";
import type { HlsLibrary } from "./hls-library.js";
import { PlainViewing } from "./plain-viewing.js";

const RETRY_MS = 2000;
const TICK_MS = 250;
// The copies are being made, or another link will do.
const NO_COPY_NOW = [409, 410];
// hls.js would try every other size of picture first, under the same link.
const LINK_REFUSED = [401, 403, 404, ...NO_COPY_NOW];

export interface PlainOptions {
  /** Absent until the store has said where the student left off. */
  frame?: number;
  playing: boolean;
  /** The kept place from which it continues. */
  from?: number;
  /** The usual player's, if that has begun a viewing. This one goes on with it. */
  earlier?: Saver;
  others: OtherPlaces;
  /** See `Save`. */
  client?: number;
  /** The language of the captions that show, if any do. */
  captions?: string;
  library: HlsLibrary;
  /** Ends it. */
  signal: AbortSignal;
  onEvent: (type: string) => void;
  onTick: () => void;
  /** The copies are there, and `lecture` is up to date. */
  onLinked: () => void;
  onTrouble: (message: string) => void;
  onPlaceUnknown: () => void;
  onReplaced: () => void;
}

/** Plays HLS in the browser's own player, where Convoy's cannot run. */
export class PlainPlayer {
  private hls?: Hls;
  /** The video cannot be asked or told anything meanwhile, so `options` has its state. */
  private loading = true;
  /** The video is being told to play on after a load, which is no press. */
  private goingOn = false;
  private viewing: PlainViewing;

  constructor(
    private readonly video: HTMLVideoElement,
    private readonly api: Api,
    public lecture: Lecture,
    private readonly options: PlainOptions,
  ) {
    const { signal } = options;
    const { earlier } = options;
    const device = earlier?.device ?? { lastSequence: 0 };
    if (device.id === undefined) device.from = continuable(lecture, options.from);
    this.viewing = this.beginViewing(device);
    if (earlier) this.saver.takeOver(earlier);
    else if (options.playing) this.saver.press();
    video.addEventListener("play", () => this.goingOn || this.saver.press(), { signal });
    video.addEventListener("timeupdate", () => this.follow(), { signal });
    video.addEventListener("seeking", () => this.onSeeking(), { signal });
    video.addEventListener("pause", () => this.savePlace(), { signal });
    for (const type of ["play", "pause", "ended", "playing"])
      video.addEventListener(type, () => options.onEvent(type), { signal });
    video.addEventListener("loadedmetadata", () => this.onLoaded(), { signal });
    const renewals = setInterval(() => api.renewTokenIfExpiring(), TOKEN_CHECK_MS);
    const ticks = setInterval(options.onTick, TICK_MS);
    signal.addEventListener("abort", () => {
      clearInterval(renewals);
      clearInterval(ticks);
      this.follow();
      this.viewing.stop(this.position);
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
    const { lecture, video } = this;
    const frame = firstFrame(lecture) + Math.round(video.currentTime * FRAMES_PER_SECOND);
    return video.ended ? lecture.frames : Math.min(frame, lecture.frames);
  }

  /** The position, unless that is still to be looked up. */
  get ownPlace(): number | undefined {
    return this.options.frame === undefined ? undefined : this.position;
  }

  get saver(): Saver {
    return this.viewing.saver;
  }

  get placeTrouble(): PlaceTrouble | undefined {
    return this.saver.trouble;
  }

  /** The student's other places, the latest first. */
  get offers(): Offer[] {
    const { acknowledged = this.position, device } = this.saver;
    return this.options.others.offers(acknowledged, device.id, device.from);
  }

  get captions(): string | undefined {
    if (this.loading) return this.options.captions;
    return Array.from(this.video.textTracks).find(({ mode }) => mode === "showing")?.language;
  }

  seek(frame: number): void {
    this.options.frame = frame;
    if (this.loading) return this.savePlace();
    this.follow();
    this.video.currentTime = this.wantedTime;
    this.onSeeking();
  }

  savePlace(): void {
    this.follow();
    if (this.ownPlace !== undefined) this.viewing.save(this.position);
  }

  /** After an erasure. */
  saveAgain(): void {
    this.saver.press();
    this.savePlace();
  }

  /** Another viewing begins there, so the place that is left is kept too. */
  takeOffer(frame: number): void {
    this.follow();
    this.saver.endRest();
    // It tells the save from a retry, which brings back no place that was replaced.
    if (this.paused && this.saver.acknowledged !== undefined)
      this.saver.device.from = this.position;
    this.viewing.stop(this.position);
    this.options.others.leaveViewing();
    this.viewing = this.beginViewing({ lastSequence: 0, from: frame });
    this.saver.press();
    this.seek(frame);
  }

  /** For the usual player, which goes on with this viewing. */
  handOver(): Saver {
    this.follow();
    this.viewing.stop(this.position, { takenOver: true });
    return this.saver;
  }

  async play(): Promise<void> {
    if (this.paused) this.saver.press();
    this.options.playing = true;
    if (!this.loading) await this.video.play();
  }

  pause(): void {
    this.options.playing = false;
    this.video.pause();
    this.savePlace();
  }

  private beginViewing(device: Device): PlainViewing {
    const { client, others } = this.options;
    const viewing: PlainViewing = new PlainViewing(this.api, this.lecture.id, {
      device,
      client,
      playing: () => !this.paused,
      onPlaces: (places, first) => viewing === this.viewing && others.learn(places, first),
    });
    return viewing;
  }

  private follow(): void {
    if (this.loading || this.video.seeking) this.viewing.onJumped(this.position);
    else this.viewing.onPlayed(this.position);
  }

  private onSeeking(): void {
    this.viewing.onJumped(this.position);
    this.savePlace();
  }

  private get wantedTime(): number {
    return Math.max((this.options.frame ?? 0) - firstFrame(this.lecture), 0) / FRAMES_PER_SECOND;
  }

  private onLoaded(): void {
    this.loading = false;
    this.video.currentTime = this.wantedTime;
    this.viewing.onJumped(this.position);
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
    if (!places || options.frame !== undefined) return;
    options.frame = resumedAt(lecture, places[0]?.frame);
    this.saver.device.from = continuable(lecture, places[0]?.frame);
    options.others.learn(places, false);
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
