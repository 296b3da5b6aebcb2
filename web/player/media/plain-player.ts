import type Hls from "hls.js";
import { captionLanguage, delay, firstFrame, HttpError, type Lecture } from "../api.js";
import { hasLostItsEdge, linkToCopy } from "../copies.js";
import type { Offer } from "../core/other-places.js";
import { Backoff, RateLimit } from "../core/pacing.js";
import type { PlaceTrouble } from "../core/place.js";
import { FRAMES_PER_SECOND, NORMAL_SPEED } from "../core/protocol.js";
import type { Saver } from "../core/saver.js";
import { CLOCKS, type Sitting } from "../sitting.js";
import { messageForFinalError, STALL_WORTH_A_WORD_MS } from "../ui/messages.js";
import { WORDS } from "../words/words.js";
import { HeldBar } from "./held-bar.js";
import type { HlsLibrary } from "./hls-library.js";

const RETRY_MS = 2000;
const TICK_MS = 250;
const STALL_WORTH_A_LOOK_MS = 1000;
// The copies are being made, or another link will do.
const NO_COPY_NOW = [409, 410];
// hls.js would try every other size of picture first, under the same link.
const LINK_REFUSED = [401, 403, 404, ...NO_COPY_NOW];
// hls.js steps over gaps by itself, as at a lecture's start.
const NUDGE_FRAMES = FRAMES_PER_SECOND;

export interface PlainOptions {
  playing: boolean;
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

/** Plays HLS in the browser's own player, where Convoy's cannot run, and tells the sitting of it. */
export class PlainPlayer {
  private hls?: Hls;
  /** The video cannot be asked or told anything meanwhile, so `options` and the sitting have its state. */
  private loading = true;
  /** The video is being told to play on after a load, which is no press. */
  private goingOn = false;
  /** Where the video was last put, by the student or by this player. */
  private placedAt = 0;
  /** While it is in use. Once it is given up, `run` goes on with another. */
  private link?: { address: string; giveUp: (atOnce: boolean) => void; doubted?: boolean };
  private moved = { to: 0, at: 0 };
  private readonly bar: HeldBar;
  private readonly lookUps = new RateLimit(3, 4000);

  constructor(
    private readonly video: HTMLVideoElement,
    private readonly sitting: Sitting,
    private readonly options: PlainOptions,
  ) {
    const { signal } = options;
    this.bar = new HeldBar(video);
    sitting.playing = () => !this.paused;
    this.follow();
    video.addEventListener("play", () => this.onPlay(), { signal });
    video.addEventListener("timeupdate", () => this.follow(), { signal });
    video.addEventListener("seeking", () => this.onSeeking(), { signal });
    video.addEventListener("pause", () => (this.bar.onPause(), this.savePlace()), { signal });
    for (const type of ["play", "pause", "ended", "playing"])
      video.addEventListener(type, () => options.onEvent(type), { signal });
    video.addEventListener("loadedmetadata", () => this.onLoaded(), { signal });
    const ticks = window.setInterval(() => this.tick(), TICK_MS);
    signal.addEventListener("abort", () => {
      clearInterval(ticks);
      this.follow();
      sitting.close();
      this.detach();
    });
    void this.run();
  }

  get lecture(): Lecture {
    return this.sitting.lecture;
  }

  get paused(): boolean {
    return this.loading ? !this.options.playing : this.video.paused;
  }

  /** A frame of the lecture. The video's own times begin at its trim. */
  get position(): number {
    if (this.loading) return this.sitting.start;
    const { lecture, video } = this;
    const frame = firstFrame(lecture) + Math.round(video.currentTime * FRAMES_PER_SECOND);
    return video.ended ? lecture.frames : Math.min(frame, lecture.frames);
  }

  /** The position, if the student has played to it or chosen it. Otherwise the store decides. */
  get ownPlace(): number | undefined {
    return this.sitting.chosen === undefined ? undefined : this.position;
  }

  get saver(): Saver | undefined {
    return this.sitting.posted?.saver;
  }

  get placeTrouble(): PlaceTrouble | undefined {
    return this.saver?.trouble;
  }

  /** The student's other places, the latest first. */
  get offers(): Offer[] {
    return this.sitting.offers(this.saver?.acknowledged ?? this.ownPlace ?? this.sitting.start);
  }

  get captions(): string | undefined {
    if (this.loading) return this.options.captions;
    return Array.from(this.video.textTracks).find(({ mode }) => mode === "showing")?.language;
  }

  /** It turns none on. */
  preferCaptions(language: string): void {
    if (this.captions === undefined) return;
    this.options.captions = captionLanguage(this.lecture, language);
    if (!this.loading) this.showCaptions();
  }

  startAt(frame: number): void {
    this.seek(frame);
  }

  seek(frame: number): void {
    this.follow();
    this.sitting.startAt(frame);
    this.goToStart();
    this.savePlace();
  }

  savePlace(): void {
    this.follow();
    this.sitting.posted?.savePlace();
  }

  /** After an erasure. */
  saveAgain(): void {
    this.follow();
    this.sitting.posted?.claimPlace();
  }

  takeOffer(frame: number): void {
    this.follow();
    this.sitting.takeOffer(frame);
    this.press();
    this.goToStart();
  }

  /** For a student who may have watched somewhere else since this page last saved. */
  checkPlaces(): void {
    if (this.paused && this.lookUps.take(performance.now())) void this.lookUpPlaces();
  }

  /** The student has pressed Play. */
  press(): void {
    (this.sitting.posted ?? this.sitting.postFor()).saver.press();
    this.follow();
  }

  async play(): Promise<void> {
    if (this.paused) this.press();
    this.options.playing = true;
    if (!this.loading) await this.video.play();
  }

  pause(): void {
    this.options.playing = false;
    this.video.pause();
    this.savePlace();
  }

  private onPlay(): void {
    // The browser's controls may hold the bar before any press, and then never play.
    const fromTheBar = this.bar.letGo() && this.saver !== undefined;
    if (!fromTheBar && !this.goingOn) this.press();
    void this.confirmStart();
  }

  private follow(): void {
    const { posted, asked } = this.sitting;
    // What plays while the store is asked counts once the start is confirmed.
    if (asked === undefined) return;
    if (this.loading || this.video.seeking) posted?.onJumped(this.position);
    else posted?.onPlayed(this.position);
  }

  private onSeeking(): void {
    if (this.loading) return;
    const { position } = this;
    if (Math.abs(position - this.placedAt) > NUDGE_FRAMES)
      this.sitting.startAt((this.placedAt = position));
    this.sitting.posted?.onJumped(position);
    this.savePlace();
  }

  private timeOf(frame: number): number {
    return (frame - firstFrame(this.lecture)) / FRAMES_PER_SECOND;
  }

  private goToStart(): void {
    this.placedAt = this.sitting.start;
    if (!this.loading) this.video.currentTime = this.timeOf(this.placedAt);
    this.sitting.posted?.onJumped(this.placedAt);
  }

  /** False if the store has not answered. */
  private async lookUpPlaces(): Promise<boolean> {
    const start = await this.sitting.lookUp(NORMAL_SPEED).catch(() => undefined);
    return start?.places !== undefined;
  }

  /** The student may have gone on elsewhere since the page learnt their place. False if that is unknown. */
  private async confirmStart(): Promise<boolean> {
    const { sitting, options } = this;
    if (sitting.chosen === undefined && !(await this.lookUpPlaces())) {
      if (sitting.chosen === undefined) this.link?.giveUp(true);
      return sitting.chosen !== undefined;
    }
    if (sitting.asked !== undefined || options.signal.aborted) return true;
    // Only a play continues from it.
    if (this.paused && (this.loading || this.position === this.placedAt)) return true;
    sitting.startAt(sitting.start, sitting.from);
    if (sitting.start !== this.placedAt) this.goToStart();
    sitting.posted?.onJumped(this.placedAt);
    this.follow();
    return true;
  }

  private onLoaded(): void {
    this.loading = false;
    this.goToStart();
    this.showCaptions();
    if (!this.options.playing) return;
    this.goingOn = true;
    const done = (): void => void (this.goingOn = false);
    // If the browser wants a click, it shows its own button.
    this.video.play().then(done, done);
  }

  private showCaptions(): void {
    for (const track of Array.from(this.video.textTracks)) {
      if (track.language === this.options.captions) track.mode = "showing";
      else if (this.options.captions && track.mode === "showing") track.mode = "disabled";
    }
  }

  private tick(): void {
    const { sitting } = this;
    this.bar.tick();
    if (sitting.asked === undefined && this.paused && sitting.start !== this.placedAt)
      this.goToStart();
    this.watchForStall();
    this.options.onTick();
  }

  /** hls.js would go on asking an edge that has failed for half a minute. */
  private watchForStall(): void {
    const { link, position } = this;
    const now = performance.now();
    if (this.paused || !link || position !== this.moved.to) this.moved = { to: position, at: now };
    const stalled = now - this.moved.at;
    if (stalled > STALL_WORTH_A_WORD_MS) {
      this.options.onTrouble(WORDS.stalled);
      this.moved.at = now;
    }
    if (!link || link.doubted || stalled < STALL_WORTH_A_LOOK_MS) return;
    link.doubted = true;
    void hasLostItsEdge(this.sitting.api, this.lecture.id, link.address).then(async (lost) => {
      if (lost) return link.giveUp(true);
      await delay(RETRY_MS);
      link.doubted = false;
    });
  }

  /** After each failure it goes on with a new link, as the last may have expired or lost its edge. */
  private async run(): Promise<void> {
    const { sitting, lecture, options } = this;
    const { api } = sitting;
    const backoff = new Backoff(CLOCKS);
    while (!options.signal.aborted) {
      let wait = RETRY_MS;
      try {
        const link = await linkToCopy(api, lecture.id, "hls");
        const { token } = api;
        const latest = await api.json<Lecture>(`lectures/${lecture.id}`);
        options.signal.throwIfAborted();
        if (latest.recording !== lecture.recording) return options.onReplaced();
        sitting.lecture = latest;
        const known = (this.paused && sitting.placesKnown) || (await this.confirmStart());
        options.signal.throwIfAborted();
        if (known) {
          options.onLinked();
          if (await this.playUntilFailure(link)) wait = 0;
          // A link ends with its token, and the next token is here already.
          if (token !== api.token) continue;
        } else options.onPlaceUnknown();
      } catch (error) {
        if (options.signal.aborted) return;
        const status = error instanceof HttpError ? error.status : 0;
        const final = NO_COPY_NOW.includes(status) ? undefined : messageForFinalError(error);
        options.onTrouble(final ?? WORDS.stalled);
        // The page may soon bring another token. A lecture may open again at any time.
        if (final !== undefined && status !== 401) options.playing = false;
      }
      await delay(backoff.afterFailure(wait) - performance.now());
    }
  }

  /** True if the next link should be tried at once. */
  private async playUntilFailure(address: string): Promise<boolean> {
    const { video, sitting, options } = this;
    const Player = await options.library.load();
    options.signal.throwIfAborted();
    const atOnce = await new Promise<boolean>((giveUp) => {
      this.link = { address, giveUp };
      video.onerror = () => giveUp(false);
      if (!Player) return void (video.src = address);
      // A worker would need an exception in the page's security policy.
      this.hls = new Player({ startPosition: this.timeOf(sitting.start), enableWorker: false });
      this.hls.on(Player.Events.ERROR, (_, { fatal, response }) => {
        if (fatal || LINK_REFUSED.includes(response?.code ?? 0)) giveUp(false);
      });
      this.hls.loadSource(address);
      this.hls.attachMedia(video);
    });
    // The video may be the next player's by now.
    options.signal.throwIfAborted();
    video.defaultPlaybackRate = video.playbackRate;
    this.follow();
    if (sitting.asked !== undefined) sitting.startAt(this.position, sitting.from);
    Object.assign(options, { playing: !this.paused, captions: this.captions });
    this.detach();
    return atOnce;
  }

  private detach(): void {
    this.loading = true;
    this.hls?.destroy();
    this.hls = this.link = undefined;
    this.video.removeAttribute("src");
    this.video.load();
  }
}
