import type { FrameBuffer } from "../core/frame-buffer.js";
import type { Place } from "../core/place.js";
import type { Still } from "../core/stills.js";
import type { Viewing } from "../core/viewing.js";

// Up to here, late frames get a refresh of the display each, and so catch up unseen.
const MOST_QUEUED_FRAMES = 3;
// Beyond this, nobody was looking.
const MOST_MISSED_FRAMES = 100;

export interface PictureSource {
  /** It has given up on the frames that it was prepared for. */
  readonly failed?: boolean;
  /** Gets ready to paint `frame` and those after it. */
  prepare(buffer: FrameBuffer, frame: number): void;
  /** False if it is not ready yet. */
  paint(buffer: FrameBuffer, frame: number): boolean;
  /** Frees all that it holds. It can be prepared again. */
  close(): void;
}

/** Paints every frame that the playhead passes, in order. */
export class Painter {
  private cut?: Place["cut"];
  private next = 0;
  private still?: Still;
  private stillPainted = false;
  /** The canvas no longer shows the frame that was painted last as it should. */
  private spoilt = false;

  constructor(
    private source: PictureSource,
    private readonly onPainted: (frame: number) => void,
    private readonly onRepainted?: (frame: number) => void,
  ) {}

  /** Call at each refresh of the display. */
  refresh({ buffer, place, paused }: Viewing): void {
    this.useStill(undefined);
    const { cut, onScreen = -1 } = place;
    if (cut !== this.cut) this.next = cut.frame;
    this.cut = cut;
    if (onScreen - this.next > MOST_MISSED_FRAMES && !place.awaitsDecoder) this.next = onScreen;
    // Frames before the buffer's first key frame cannot be decoded.
    if (onScreen >= buffer.oldest) this.next = Math.max(this.next, buffer.oldest);
    if (this.spoilt && paused && this.next === onScreen + 1 && buffer.at(onScreen)) {
      this.source.prepare(buffer, onScreen);
      this.spoilt = !this.source.paint(buffer, onScreen);
      if (!this.spoilt) this.onRepainted?.(onScreen);
      return place.onRefreshed(this.next, false);
    }
    this.source.prepare(buffer, this.next);
    let ready = true;
    let due = this.next <= onScreen;
    while (due && (ready = this.source.paint(buffer, this.next))) {
      this.spoilt = false;
      place.onPainted(this.next);
      this.onPainted(this.next++);
      // A listener to that frame may have moved or paused the player.
      if (place.cut !== cut) return;
      due = Math.min(onScreen, place.onScreen ?? -1) - this.next >= MOST_QUEUED_FRAMES;
    }
    const comes = !this.source.failed && buffer.renditionAt(this.next) !== undefined;
    place.onRefreshed(this.next, !ready && comes);
  }

  /** Call in place of `refresh`, for as long as the screen stands at that frame. */
  showStill(still: Still, place: Place | undefined): void {
    const { buffer, frame } = still;
    this.useStill(still);
    if (this.stillPainted) return;
    this.source.prepare(buffer, frame);
    this.stillPainted = this.source.paint(buffer, frame);
    if (!this.stillPainted) return;
    if (this.cut !== place?.cut || this.next !== frame + 1) this.onPainted(frame);
    else this.onRepainted?.(frame);
    this.spoilt = false;
    this.cut = place?.cut;
    this.next = frame + 1;
  }

  /** It goes on from the same frame. */
  use(source: PictureSource): void {
    this.close();
    this.source = source;
    this.repaint();
  }

  /** A picture that stands is painted once more. */
  repaint(): void {
    this.spoilt = true;
    this.stillPainted = false;
  }

  close(): void {
    this.source.close();
  }

  /** Pictures that were decoded ahead are of another rendition. */
  private useStill(still: Still | undefined): void {
    if (still === this.still) return;
    this.source.close();
    this.still = still;
    this.stillPainted = false;
  }
}
