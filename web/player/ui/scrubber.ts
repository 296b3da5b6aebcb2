import { firstFrame, type Lecture } from "../api.js";
import type { Thumbnails } from "../media/thumbnails.js";
import type { Session } from "../session.js";
import { WORDS } from "../words/words.js";
import { setAttribute, setText } from "./dom.js";
import { formatTime } from "./time.js";

// The knob's middle stops half of this short of each end.
const KNOB_PIXELS = 14;
// A finger slips this far in a tap.
const SLIP_PIXELS = 16;

/** The bar that shows and moves the position, with its chapters' marks and the picture above it. */
export class Scrubber {
  dragging = false;
  private readonly input: HTMLInputElement;
  private readonly preview: HTMLElement;
  /** Where the mouse is, from 0 to 1. */
  private hovered?: number;
  /** The finger has gone up or down, more than along the bar. The input follows it all the same. */
  private scrolling = false;
  /** The drag is a held key's. */
  private stepping = false;
  private marked?: Lecture;
  private drawn?: ImageBitmap | null;

  constructor(
    private readonly track: HTMLElement,
    seek: (frame: number) => void,
  ) {
    const input = (this.input = track.querySelector("input")!);
    this.preview = track.querySelector("#preview")!;
    // A drag seeks once, at its end: every seek outside the buffer costs a stream.
    input.oninput = () => (this.dragging = !this.scrolling);
    // A drag that ends where it began raises no `change`.
    for (const type of ["change", "pointerup", "blur"]) {
      input.addEventListener(type, () => {
        if (this.dragging) seek(input.valueAsNumber);
        this.dragging = false;
      });
    }
    this.ignoreScrolling();
    input.onpointermove = ({ pointerType, offsetX }) => {
      const share = (offsetX - KNOB_PIXELS / 2) / (input.offsetWidth - KNOB_PIXELS);
      if (pointerType !== "touch") this.hovered = Math.min(Math.max(share, 0), 1);
    };
    input.onpointerleave = () => (this.hovered = undefined);
  }

  /** The position, or where a drag has got to. */
  get frame(): number {
    return this.input.valueAsNumber;
  }

  get inUse(): boolean {
    return this.dragging || this.hovered !== undefined;
  }

  /** For a held key, which seeks once too, when it is let go. */
  step(frames: number): void {
    this.dragging = this.stepping = true;
    this.input.valueAsNumber += frames;
  }

  /** Where such steps have led, if there were any. */
  endSteps(): number | undefined {
    const stepped = this.stepping && this.dragging;
    this.stepping = false;
    if (!stepped) return undefined;
    this.dragging = false;
    return this.frame;
  }

  /** Ends a drag or steps with no seek. */
  abandon(): void {
    this.dragging = this.stepping = false;
  }

  render({ lecture, position, viewing }: Session, thumbnails: Thumbnails | undefined): void {
    const { input } = this;
    const first = firstFrame(lecture);
    const shareOf = (frame: number): number => (frame - first) / (lecture.frames - first);
    const percent = (frame: number): string => `${(100 * shareOf(frame)).toFixed(1)}%`;
    setAttribute(input, "min", String(first));
    setAttribute(input, "max", String(lecture.frames));
    if (!this.dragging) input.valueAsNumber = position;
    const { frame } = this;
    const spoken = WORDS.timeOf(formatTime(frame), formatTime(lecture.frames));
    setAttribute(input, "aria-valuetext", spoken);
    input.style.setProperty("--played", percent(frame));
    input.style.setProperty("--buffered", percent(Math.max(frame, viewing?.buffer.end ?? 0)));
    if (lecture !== this.marked) {
      this.marked = lecture;
      const later = lecture.chapters?.filter((chapter) => chapter.frame > first) ?? [];
      this.mark(later.map((chapter) => percent(chapter.frame)));
    }
    this.preview.hidden = !this.inUse;
    if (!this.inUse) return this.draw(null);
    const pointed = this.dragging
      ? frame
      : Math.round(first + this.hovered! * (lecture.frames - first));
    this.preview.style.setProperty("--at", String(shareOf(pointed)));
    const chapter = lecture.chapters?.filter((each) => each.frame <= pointed).at(-1);
    setText(this.preview.querySelector("b")!, chapter?.title ?? "");
    setText(this.preview.querySelector("span")!, formatTime(pointed));
    const picture = thumbnails?.at(lecture, Math.min(pointed, lecture.frames - 1));
    this.preview.classList.toggle("loading", picture === undefined);
    if (picture !== undefined) this.draw(picture);
  }

  private ignoreScrolling(): void {
    const { input } = this;
    let start = { x: 0, y: 0 };
    input.onpointerdown = ({ x, y }) => (start = { x, y });
    const judge = ({ pointerType, x, y }: PointerEvent): void => {
      if (pointerType !== "touch") return;
      this.scrolling = Math.abs(y - start.y) > Math.max(Math.abs(x - start.x), SLIP_PIXELS);
      this.dragging &&= !this.scrolling;
    };
    for (const type of ["pointermove", "pointerup"] as const)
      input.addEventListener(type, judge, { capture: true });
    for (const type of ["touchend", "touchcancel"])
      input.addEventListener(type, () => setTimeout(() => (this.scrolling = false)));
    // The system has taken the touch, to scroll or for a call.
    for (const type of ["pointercancel", "touchcancel"])
      input.addEventListener(type, () => (this.dragging = false));
  }

  private mark(places: string[]): void {
    const marks = places.map((left) => {
      const mark = document.createElement("i");
      mark.style.left = left;
      return mark;
    });
    this.track.querySelector("#marks")!.replaceChildren(...marks);
  }

  private draw(picture: ImageBitmap | null): void {
    if (picture === this.drawn) return;
    this.drawn = picture;
    const canvas = this.preview.querySelector("canvas")!;
    canvas.hidden = !picture;
    if (!picture) return;
    ({ width: canvas.width, height: canvas.height } = picture);
    canvas.getContext("2d")!.drawImage(picture, 0, 0);
  }
}
