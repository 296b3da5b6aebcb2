import type { FrameBuffer } from "../core/frame-buffer.js";
import { renditionOf } from "../core/protocol.js";
import type { PictureSource } from "./painter.js";
import { splitPayload } from "./payload.js";

const DECODE_AHEAD_FRAMES = 8;
// H.264 lets a decoder keep 16 pictures, and its threads may have as many more in hand.
const MOST_AHEAD_FRAMES = 32;
// A decoder that has taken all that it was given, and says nothing for this long, waits for more.
const IDLE_MS = 100;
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
  private ahead = DECODE_AHEAD_FRAMES;
  private busyAt = 0;
  /** After one, a decoder takes only a key frame. */
  private flush?: "begun" | "done";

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
    const spent = this.flush === "done" && buffer.at(this.unfed) !== undefined;
    if (lostTrack || replaced || spent || this.decoder?.state !== "configured") {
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
    if (this.flush) return;
    for (; this.unfed < frame + this.ahead; this.unfed++) {
      const payload = buffer.at(this.unfed);
      if (!payload) break;
      if (!this.lastFed || renditionOf(payload) !== renditionOf(this.lastFed)) {
        const codec = this.codecOf(renditionOf(payload));
        this.decoder.configure({ codec, optimizeForLatency: true });
      }
      this.lastFed = payload;
      this.busyAt = performance.now();
      this.decoder.decode(
        new EncodedVideoChunk({
          type: buffer.keyBefore(this.unfed) === this.unfed ? "key" : "delta",
          timestamp: this.unfed * FRAME_MICROSECONDS,
          data: splitPayload(payload).picture,
        }),
      );
    }
    if (frame < this.unfed && !this.decoded.has(frame)) this.urge(this.decoder, buffer);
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

  /** A decoder may hold pictures back until it is given more, or is told that no more will come. */
  private urge(decoder: VideoDecoder, buffer: FrameBuffer): void {
    const now = performance.now();
    if (decoder.decodeQueueSize > 0) this.busyAt = now;
    if (now < this.busyAt + IDLE_MS) return;
    if (buffer.at(this.unfed) && this.ahead < MOST_AHEAD_FRAMES) return void (this.ahead *= 2);
    this.flush = "begun";
    decoder.flush().then(
      () => {
        if (decoder !== this.decoder) return;
        this.flush = "done";
        if (this.wanted >= this.unfed || this.decoded.has(this.wanted)) return;
        this.closeDecoder();
        this.onError();
      },
      // It was closed meanwhile, or has reported an error of its own.
      () => undefined,
    );
  }

  private onError(): void {
    if (++this.errors === MOST_ERRORS_IN_A_ROW) this.onChange(false);
  }

  private closeDecoder(): void {
    if (this.decoder?.state === "configured") this.decoder.close();
    this.lastFed = undefined;
    this.flush = undefined;
  }

  private makeDecoder(): VideoDecoder {
    return new VideoDecoder({
      output: (picture) => {
        this.busyAt = performance.now();
        const frame = Math.round(picture.timestamp / FRAME_MICROSECONDS);
        this.decoded.get(frame)?.close();
        this.decoded.set(frame, picture);
        // A hardware decoder has few buffers, and a lead-in would take them all.
        this.discard(this.wanted);
      },
      error: () => this.onError(),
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
