import type { Api, Lecture } from "../api.js";
import type { Viewing } from "../core/viewing.js";
import { Captions } from "./captions.js";
import { Painter, type PictureSource } from "./painter.js";
import { Sound } from "./sound.js";
import { SYNTHETIC_SIZE, SyntheticSource } from "./synthetic-source.js";
import { VideoSource } from "./video-source.js";

export interface Stage {
  canvas: HTMLCanvasElement;
  captionBox: HTMLElement;
  soundWorklet: URL;
  onPainted: (frame: number) => void;
  onTick: () => void;
  onFailure: (part: "picture" | "sound" | "captions") => void;
}

const NO_PICTURE: PictureSource = { prepare() {}, paint: () => true, close() {} };

export async function canDecode({ picture, sound }: Lecture): Promise<boolean> {
  if (sound && typeof AudioDecoder === "undefined") return false;
  if (!picture) return true;
  if (typeof VideoDecoder === "undefined") return false;
  return (await VideoDecoder.isConfigSupported({ codec: picture.codec })).supported === true;
}

/** What is seen and heard of one lecture. */
export class Presentation {
  readonly sound?: Sound;
  private readonly painter: Painter;
  private readonly captions: Captions;
  private posterWanted = true;

  constructor(api: Api, lecture: Lecture, stage: Stage) {
    const { canvas, onFailure } = stage;
    const { picture, id } = lecture;
    ({ width: canvas.width, height: canvas.height } = picture ?? SYNTHETIC_SIZE);
    const context = canvas.getContext("2d", { alpha: false })!;
    let source = lecture.synthetic ? new SyntheticSource(context) : NO_PICTURE;
    if (picture) {
      source = new VideoSource(context, picture.codec, () => onFailure("picture"));
      this.showPoster(api, id, context).catch(console.error);
    }
    this.captions = new Captions(stage.captionBox);
    this.painter = new Painter(source, (frame) => {
      this.posterWanted = false;
      this.captions.show(frame);
      stage.onPainted(frame);
    });
    if (lecture.captions) {
      const { language } = lecture.captions;
      api
        .blob(`lectures/${id}/captions`)
        .then((file) => this.captions.load(file, language))
        .catch(() => onFailure("captions"));
    }
    if (lecture.sound) {
      this.sound = new Sound();
      this.sound.load(stage.soundWorklet, stage.onTick).catch(() => onFailure("sound"));
    }
  }

  /** Call at each refresh of the display. */
  refresh(viewing: Viewing): void {
    this.painter.refresh(viewing);
  }

  close(): void {
    this.posterWanted = false;
    this.painter.close();
    this.sound?.close();
  }

  private async showPoster(api: Api, id: number, context: CanvasRenderingContext2D): Promise<void> {
    const poster = await createImageBitmap(await api.blob(`lectures/${id}/poster`));
    if (this.posterWanted)
      context.drawImage(poster, 0, 0, context.canvas.width, context.canvas.height);
    poster.close();
  }
}
