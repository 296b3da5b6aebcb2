import { delay } from "../api.js";

type Video = HTMLVideoElement & {
  webkitEnterFullscreen?: () => void;
  webkitDisplayingFullscreen?: boolean;
};

// Copying every frame takes a third more processor time (journal/browser-playback.md).
const UNSEEN_FRAMES_A_SECOND = 1;
// Nothing tells when the browser's window has taken a picture, so it is offered several times.
const OFFERS_OF_A_STILL = 5;
const OFFER_MS = 80;

/**
 * A <video> under the canvas that plays what is painted there. Only for a video does a browser
 * float the picture, fill an iPhone's screen, or keep the screen awake in another site's frame.
 */
export class Mirror {
  private playing = false;
  private everyFrame = false;
  /** If the video differs from this, the student has pressed its button. */
  private leftPaused = true;
  private catchUps = 0;

  /** `onPressed` is for the play button that the browser shows while it has the picture. */
  constructor(
    private readonly canvas: HTMLCanvasElement,
    private readonly video: Video,
    onPressed: () => void,
  ) {
    video.muted = true;
    video.onplay = video.onpause = () => {
      if (!this.away || video.paused === this.leftPaused) return;
      this.leftPaused = video.paused;
      if (video.paused === this.playing) onPressed();
    };
    // The browser's own controls can do that too.
    video.addEventListener("enterpictureinpicture", () => {
      if (!this.everyFrame) this.catchUp().catch(() => undefined);
    });
    for (const type of ["leavepictureinpicture", "webkitendfullscreen"])
      video.addEventListener(type, () => this.close());
  }

  get floating(): boolean {
    return (this.video.getRootNode() as ShadowRoot).pictureInPictureElement === this.video;
  }

  /** The browser shows the picture outside the page. */
  get away(): boolean {
    return this.floating || this.video.webkitDisplayingFullscreen === true;
  }

  /** Call often. A page that nobody sees needs no video. */
  follow(picturesMove: boolean): void {
    const playing = picturesMove && (this.away || !document.hidden);
    if (playing === this.playing) return;
    this.playing = playing;
    // A phone that saves power refuses, and so does a pause that comes first. The canvas plays on.
    if (playing) this.start(this.away).catch(() => undefined);
    else this.pause();
  }

  /** Call when the canvas has changed. */
  onDrawn(): void {
    if (!this.playing && this.away) this.catchUp().catch(() => undefined);
  }

  /** Rejects if the browser refuses. */
  async toggleFloating(): Promise<void> {
    if (this.floating) return document.exitPictureInPicture();
    await this.catchUp(() => this.video.requestPictureInPicture());
  }

  /** An iPhone's only full screen. Rejects where there is none. */
  async fillScreen(): Promise<void> {
    if (!this.video.webkitEnterFullscreen) throw new DOMException("", "NotSupportedError");
    await this.catchUp(() => this.video.webkitEnterFullscreen!());
  }

  /** Until the next picture moves. */
  close(): void {
    if (!this.video.srcObject) return;
    if (this.floating) void document.exitPictureInPicture();
    this.follow(false);
    this.feed(null);
  }

  private feed(stream: MediaStream | null): void {
    const old = this.video.srcObject as MediaStream | null;
    this.video.srcObject = stream;
    for (const track of old?.getTracks() ?? []) track.stop();
  }

  private start(everyFrame: boolean): Promise<void> {
    const { canvas, video } = this;
    if (!video.srcObject || everyFrame !== this.everyFrame)
      this.feed(everyFrame ? canvas.captureStream() : canvas.captureStream(UNSEEN_FRAMES_A_SECOND));
    this.everyFrame = everyFrame;
    this.leftPaused = false;
    const started = video.play();
    this.offerPicture();
    return started;
  }

  /** A canvas is captured only when it is drawn on. */
  private offerPicture(): void {
    this.canvas.getContext("2d")!.drawImage(this.canvas, 0, 0, 1, 1, 0, 0, 1, 1);
  }

  /** A paused video takes no picture, and gives none to the window that `goAway` opens. */
  private async catchUp(goAway?: () => unknown): Promise<void> {
    const turn = ++this.catchUps;
    try {
      await this.start(true);
      await goAway?.();
      for (let offer = 0; offer < OFFERS_OF_A_STILL && !this.playing; offer++) {
        this.offerPicture();
        await delay(OFFER_MS);
      }
    } finally {
      if (!this.playing && turn === this.catchUps) this.pause();
    }
  }

  private pause(): void {
    this.leftPaused = true;
    this.video.pause();
  }
}
