import { type Api, captionLanguage, delay, HttpError, type Lecture } from "../api.js";
import { Backoff } from "../core/pacing.js";
import type { Session } from "../session.js";
import { Captions } from "./captions.js";
import { Painter, type PictureSource } from "./painter.js";
import { Sound } from "./sound.js";
import type { Speakers } from "./speakers.js";
import { SYNTHETIC_SIZE, SyntheticSource } from "./synthetic-source.js";
import { Thumbnails } from "./thumbnails.js";
import { VideoSource } from "./video-source.js";

type Part = "picture" | "sound" | "silent" | "captions";

export interface Stage {
  canvas: HTMLCanvasElement;
  captionBox: HTMLElement;
  speakers: Speakers;
  playsAtOnce: boolean;
  /** The captions belong in the picture itself. */
  drawsCaptions: () => boolean;
  onPainted: (frame: number) => void;
  /** The canvas has a new frame, or the same one anew. */
  onDrawn: () => void;
  onTick: () => void;
  onFailure: (part: Part) => void;
  onMended: (part: Part) => void;
  /** The lecture lacks captions that its description named. */
  onOutdated: () => void;
  onSilenced: () => void;
}

const RETRY_MS = 1000;
// A seek keeps the old picture for as long as a good one takes, so that the screen does not flash.
const OLD_PICTURE_MS = 600;
// A picture that is out of sight may trail the playhead by a few frames.
const TRAILING_FRAMES = 10;

/** One of the page's posters has come over the link, and not from the browser's cache. */
let linkTimed = false;

const NO_PICTURE: PictureSource = { prepare() {}, paint: () => true, close() {} };

export async function canDecode({ picture, sound }: Lecture): Promise<boolean> {
  if (sound && typeof AudioWorkletNode === "undefined") return false;
  if (!picture) return true;
  if (typeof VideoDecoder === "undefined") return false;
  return (await VideoDecoder.isConfigSupported({ codec: picture.codec })).supported === true;
}

/** What is seen and heard of one lecture. */
export class Presentation {
  readonly sound?: Sound;
  readonly captions: Captions;
  readonly thumbnails: Thumbnails;
  private readonly painter: Painter;
  private readonly source: PictureSource;
  private soundOnly = false;
  private drawsCaptions = false;
  /** The picture and the caption are not of the viewer's position. */
  outdated = false;
  private painted?: number;
  private upToDateAt = 0;
  private language?: string;
  private closed = false;

  constructor(
    private readonly api: Api,
    private lecture: Lecture,
    private readonly stage: Stage,
  ) {
    const { canvas, onFailure } = stage;
    const { picture, id } = lecture;
    ({ width: canvas.width, height: canvas.height } = picture ?? SYNTHETIC_SIZE);
    const context = canvas.getContext("2d", { alpha: false })!;
    let source = lecture.synthetic ? new SyntheticSource(context) : NO_PICTURE;
    if (picture) {
      const codecOf = (rendition: number): string =>
        (lecture.renditions?.find(({ id }) => id === rendition) ?? picture).codec;
      source = new VideoSource(context, codecOf, (works) =>
        (works ? stage.onMended : onFailure)("picture"),
      );
      this.showPoster(api, id, context).catch((error) => this.closed || console.error(error));
    }
    this.captions = new Captions(stage.captionBox);
    this.thumbnails = new Thumbnails(api);
    const onDrawn = (frame: number): void => {
      this.painted = frame;
      this.captions.show(frame);
      if (stage.drawsCaptions()) this.captions.drawOn(context);
      stage.onDrawn();
    };
    const onPainted = (frame: number): void => {
      onDrawn(frame);
      stage.onPainted(frame);
    };
    this.painter = new Painter(source, onPainted, onDrawn);
    this.source = source;
    if (lecture.sound) {
      this.sound = new Sound(stage.speakers, {
        onTick: stage.onTick,
        onSilenced: stage.onSilenced,
        onHeard: (heard) => (heard ? stage.onMended : onFailure)("silent"),
      });
      void this.loadSound(this.sound);
    }
  }

  /** Call at each refresh of the display. */
  refresh(session: Session): void {
    const { viewing, still, lecture, sought } = session;
    if (session.soundOnly !== this.soundOnly) {
      this.soundOnly = session.soundOnly;
      this.show(this.soundOnly ? NO_PICTURE : this.source);
    }
    if (this.stage.drawsCaptions() !== this.drawsCaptions) {
      this.drawsCaptions = !this.drawsCaptions;
      this.painter.repaint();
    }
    if (still) this.painter.showStill(still, viewing?.place);
    else if (viewing) this.painter.refresh(viewing);
    const now = performance.now();
    // A slow decoder's picture is still the student's place.
    const stays = viewing?.playhead.position === session.position;
    const position = stays ? viewing.place.unseen : session.position;
    // The poster stands for the lecture until the student chooses a moment.
    const behind = position - (this.painted ?? (sought ? Infinity : position));
    const current = behind >= 0 && behind <= TRAILING_FRAMES;
    if (current) this.upToDateAt = now;
    this.outdated =
      !current && (position >= lecture.frames || now > this.upToDateAt + OLD_PICTURE_MS);
  }

  setLanguage(lecture: Lecture, wanted: string | undefined): void {
    const describedAnew = lecture !== this.lecture;
    this.lecture = lecture;
    const language = captionLanguage(lecture, wanted);
    if (language === this.language) {
      // The old words stay if that fails.
      if (describedAnew && language) this.fetchCaptions(language).catch(() => undefined);
      return;
    }
    this.language = language;
    this.showCaptions([], "");
    if (language === undefined) this.stage.onMended("captions");
    else void this.loadCaptions(language);
  }

  close(): void {
    this.closed = true;
    this.sound?.close();
    this.show(NO_PICTURE);
    this.stage.captionBox.replaceChildren();
  }

  private show(source: PictureSource): void {
    this.painter.use(source);
    const { canvas } = this.stage;
    canvas.getContext("2d")!.clearRect(0, 0, canvas.width, canvas.height);
  }

  private async loadSound(sound: Sound): Promise<void> {
    const { stage } = this;
    const backoff = new Backoff({ now: () => performance.now(), random: Math.random });
    while (!this.closed) {
      try {
        await sound.load();
        return stage.onMended("sound");
      } catch {
        stage.onFailure("sound");
        await delay(backoff.afterFailure(RETRY_MS) - performance.now());
      }
    }
  }

  private showCaptions(cues: VTTCue[], language: string): void {
    this.captions.use(cues, language);
    if (this.painted !== undefined) this.captions.show(this.painted);
    if (this.drawsCaptions) this.painter.repaint();
  }

  private wants(language: string): boolean {
    return !this.closed && this.language === language;
  }

  private async fetchCaptions(language: string): Promise<void> {
    const path = `lectures/${this.lecture.id}/captions?language=${encodeURIComponent(language)}`;
    const file = await this.api.blob(path, "no-cache", () => this.wants(language));
    const cues = await Captions.parse(file);
    if (!this.wants(language)) return;
    // Showing the same again would lose the student's place in the transcript.
    if (!this.captions.has(cues, language)) this.showCaptions(cues, language);
    this.stage.onMended("captions");
  }

  private async loadCaptions(language: string): Promise<void> {
    const backoff = new Backoff({ now: () => performance.now(), random: Math.random });
    while (this.wants(language)) {
      try {
        return await this.fetchCaptions(language);
      } catch (error) {
        if (!this.wants(language)) return;
        if (error instanceof HttpError && error.status === 404) this.stage.onOutdated();
        else this.stage.onFailure("captions");
        await delay(backoff.afterFailure(RETRY_MS) - performance.now());
      }
    }
  }

  private async showPoster(api: Api, id: number, context: CanvasRenderingContext2D): Promise<void> {
    // A download tells a frozen edge from a slow link. With a start under way it comes too late.
    const cache = linkTimed || this.stage.playsAtOnce ? "default" : "reload";
    linkTimed ||= cache === "reload";
    const file = await api.blob(`lectures/${id}/poster`, cache, () => !this.closed);
    const poster = await createImageBitmap(file);
    if (!this.closed && !this.soundOnly && this.painted === undefined)
      context.drawImage(poster, 0, 0, context.canvas.width, context.canvas.height);
    poster.close();
  }
}
