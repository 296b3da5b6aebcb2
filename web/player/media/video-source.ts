import type { FrameBuffer } from "../core/frame-buffer.js";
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

  constructor(
    private readonly context: CanvasRenderingContext2D,
    private readonly codec: string,
    private readonly onFailure: () => void,
  ) {}

  prepare(buffer: FrameBuffer, frame: number): void {
    const key = buffer.keyBefore(frame);
    const lostTrack = frame < this.wanted || key > this.unfed || this.unfed < buffer.oldest;
    if (lostTrack || this.decoder?.state !== "configured") {
      this.close();
      if (!buffer.at(key) || this.errors >= MOST_ERRORS_IN_A_ROW) return;
      this.decoder = this.makeDecoder();
      this.unfed = key;
    }
    this.wanted = frame;
    this.discard(frame);
    for (; this.unfed < frame + DECODE_AHEAD_FRAMES; this.unfed++) {
      const payload = buffer.at(this.unfed);
      if (!payload) break;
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
    const { width, height } = this.context.canvas;
    this.context.drawImage(picture, 0, 0, width, height);
    this.wanted = frame + 1;
    this.errors = 0;
    return true;
  }

  close(): void {
    if (this.decoder?.state === "configured") this.decoder.close();
    this.discard(Infinity);
  }

  private makeDecoder(): VideoDecoder {
    const decoder = new VideoDecoder({
      output: (picture) => {
        this.decoded.set(Math.round(picture.timestamp / FRAME_MICROSECONDS), picture);
        // A hardware decoder has few buffers, and a lead-in would take them all.
        this.discard(this.wanted);
      },
      error: () => {
        if (++this.errors === MOST_ERRORS_IN_A_ROW) this.onFailure();
      },
    });
    decoder.configure({ codec: this.codec, optimizeForLatency: true });
    return decoder;
  }

  private discard(before: number): void {
    for (const [frame, picture] of this.decoded) {
      if (frame >= before) continue;
      picture.close();
      this.decoded.delete(frame);
    }
  }
}
