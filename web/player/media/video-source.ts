import type { FrameBuffer } from "../core/frame-buffer.js";
import { renditionOf } from "../core/protocol.js";
import type { PictureSource } from "./painter.js";
import { splitPayload } from "./payload.js";

const DECODE_AHEAD_FRAMES = 8;
const FRAME_MICROSECONDS = 40_000;
// Browsers take idle decoders away, so one error means nothing.
const MOST_ERRORS_IN_A_ROW = 3;

/** An ingested lecture's pictures, decoded from the key frame before the one that is wanted. */
export class VideoSource implements PictureSource {
  private decoder?: VideoDecoder;
  private readonly decoded = new Map<number, VideoFrame>();
  private wanted = 0;
  private unfed = 0;
  private errors = 0;
  /** The key frame from which the decoder last began. */
  private begunAt?: number;
  private lastFed?: Uint8Array;

  constructor(
    private readonly context: CanvasRenderingContext2D,
    private readonly codecOf: (rendition: number) => string,
    private readonly onChange: (works: boolean) => void,
  ) {}

  get failed(): boolean {
    return this.errors >= MOST_ERRORS_IN_A_ROW && this.decoder?.state !== "configured";
  }

  prepare(buffer: FrameBuffer, frame: number): void {
    const key = buffer.keyBefore(frame);
    const lostTrack = frame < this.wanted || key > this.unfed || this.unfed < buffer.oldest;
    // A change of rendition brings the frames since the key frame anew.
    const replaced = (buffer.at(this.unfed - 1) ?? this.lastFed) !== this.lastFed;
    if (lostTrack || replaced || this.decoder?.state !== "configured") {
      // Pictures that are ready cover the time that the new decoder needs.
      if (lostTrack) this.discard(Infinity);
      this.closeDecoder();
      // What keeps failing is left alone, and each other key frame gets one try.
      if (!buffer.at(key) || (this.failed && key === this.begunAt)) return;
      this.decoder = this.makeDecoder();
      this.unfed = this.begunAt = key;
    }
    this.wanted = frame;
    this.discard(frame);
    for (; this.unfed < frame + DECODE_AHEAD_FRAMES; this.unfed++) {
      const payload = buffer.at(this.unfed);
      if (!payload) break;
      if (!this.lastFed || renditionOf(payload) !== renditionOf(this.lastFed)) {
        const codec = this.codecOf(renditionOf(payload));
        this.decoder.configure({ codec, optimizeForLatency: true });
      }
      this.lastFed = payload;
      this.decoder.decode(
        new EncodedVideoChunk({
          type: buffer.keyBefore(this.unfed) === this.unfed ? "key" : "delta",
          timestamp: this.unfed * FRAME_MICROSECONDS,
          data: splitPayload(payload).picture,
        }),
      );
    }
  }

  paint(_buffer: FrameBuffer, frame: number): boolean {
    const picture = this.decoded.get(frame);
    if (!picture) return false;
    const { canvas } = this.context;
    // The page scales the canvas, which costs less than drawing to scale.
    if (canvas.width !== picture.displayWidth) {
      ({ displayWidth: canvas.width, displayHeight: canvas.height } = picture);
    }
    this.context.drawImage(picture, 0, 0, canvas.width, canvas.height);
    this.wanted = frame + 1;
    if (this.errors >= MOST_ERRORS_IN_A_ROW) this.onChange(true);
    this.errors = 0;
    return true;
  }

  close(): void {
    this.closeDecoder();
    this.discard(Infinity);
  }

  private closeDecoder(): void {
    if (this.decoder?.state === "configured") this.decoder.close();
    this.lastFed = undefined;
  }

  private makeDecoder(): VideoDecoder {
    return new VideoDecoder({
      output: (picture) => {
        const frame = Math.round(picture.timestamp / FRAME_MICROSECONDS);
        this.decoded.get(frame)?.close();
        this.decoded.set(frame, picture);
        // A hardware decoder has few buffers, and a lead-in would take them all.
        this.discard(this.wanted);
      },
      error: () => {
        if (++this.errors === MOST_ERRORS_IN_A_ROW) this.onChange(false);
      },
    });
  }

  private discard(before: number): void {
    for (const [frame, picture] of this.decoded) {
      if (frame >= before) continue;
      picture.close();
      this.decoded.delete(frame);
    }
  }
}
