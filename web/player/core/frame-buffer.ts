import { FRAMES_PER_SECOND, renditionOf } from "./protocol.js";

export interface BufferLimits {
  seconds: number;
  bytes: number;
}

export const DEFAULT_LIMITS: BufferLimits = { seconds: 600, bytes: 128 << 20 };

/** One unbroken run of payloads. */
class Clip {
  bytes = 0;
  readonly payloads = new Map<number, Uint8Array>();

  constructor(public end: number) {}

  get first(): number {
    return this.end - this.payloads.size;
  }

  keep(frame: number, payload: Uint8Array): void {
    this.payloads.set(frame, payload);
    this.bytes += payload.length;
  }

  forget(frame: number): void {
    this.bytes -= this.payloads.get(frame)?.length ?? 0;
    this.payloads.delete(frame);
  }
}

/**
 * The time-shift buffer: the present clip, and a shelf of those that far seeks have left. Past a
 * limit it forgets the shelf's, and then the present clip's oldest key interval, but never the
 * screen's. Stopping the feed when nothing is left to forget is the caller's job, by `capacity`.
 */
export class FrameBuffer {
  /** Its video is of a quality that the student no longer wants. */
  outdated = false;
  private clip = new Clip(0);
  private shelf: Clip[] = [];

  constructor(
    private readonly keyInterval: number,
    private readonly limits: BufferLimits,
  ) {}

  get end(): number {
    return this.clip.end;
  }

  get bytes(): number {
    return this.shelf.reduce((sum, clip) => sum + clip.bytes, this.clip.bytes);
  }

  /** The first frame that can be decoded from the present clip. */
  get oldest(): number {
    return this.oldestOf(this.clip);
  }

  /** How many frames may lie ahead of the screen, at the size of those that are here. */
  get capacity(): number {
    const { bytes, payloads } = this.clip;
    const byTime = this.limits.seconds * FRAMES_PER_SECOND;
    if (bytes === 0) return byTime;
    const byBytes = Math.floor((payloads.size * this.limits.bytes) / bytes);
    return Math.min(byTime, Math.max(byBytes - this.keyInterval, FRAMES_PER_SECOND));
  }

  at(frame: number): Uint8Array | undefined {
    return this.clip.payloads.get(frame);
  }

  /** Absent unless the frame can be decoded. */
  renditionAt(frame: number): number | undefined {
    const payload = frame >= this.oldest ? this.at(frame) : undefined;
    return payload && renditionOf(payload);
  }

  /** The frames from the key frame up to this one, if they are all here. */
  leadInTo(frame: number): Uint8Array[] | undefined {
    if (frame < this.oldest || frame > this.end) return undefined;
    const key = this.keyBefore(frame);
    return Array.from({ length: frame - key }, (_, index) => this.at(key + index)!);
  }

  keyBefore(frame: number): number {
    return frame - (frame % this.keyInterval);
  }

  clear(): void {
    this.clip = new Clip(0);
    this.shelf = [];
  }

  /** The next frame added is `frame`. Earlier ones stay if they lead up to it. */
  continueFrom(frame: number): void {
    const { clip } = this;
    if (frame < clip.first || frame > clip.end) return this.switchTo(new Clip(frame));
    while (clip.end > frame) clip.forget(--clip.end);
  }

  /**
   * If only the shelf has `count` frames from `first` on, makes them the present clip. Then `end`
   * has moved, so the caller must halt its stream.
   */
  recall(first: number, count: number): boolean {
    const found = this.clipWith(first, count);
    if (!found || found === this.clip) return false;
    this.shelf = this.shelf.filter((clip) => clip !== found);
    this.switchTo(found);
    return true;
  }

  /** Where the video from `first` on ends, here or on the shelf, if there are `count` frames of it. */
  endFrom(first: number, count: number): number | undefined {
    const end = this.clipWith(first, count)?.end;
    return end !== undefined && first + count <= end ? end : undefined;
  }

  /** That of the last frame of the video from `first` to `end`, which `endFrom` has found. */
  renditionEnding(first: number, end: number): number {
    return renditionOf(this.clipWith(first, end - first)!.payloads.get(end - 1)!);
  }

  append(payloads: Uint8Array[], screen: number): void {
    const { clip } = this;
    for (const payload of payloads) clip.keep(clip.end++, payload);
    // A shelved clip shrinks from its end, as its start is the place that was sought.
    for (let earliest; (earliest = this.shelf[0]) && this.isOverLimit();) {
      earliest.forget(--earliest.end);
      if (earliest.payloads.size === 0) this.shelf.shift();
    }
    // The frame before the screen's position is the one on show.
    const needed = this.keyBefore(Math.max(screen - 1, 0));
    while (clip.first < needed && this.isOverLimit()) {
      const nextKey = Math.min(this.keyBefore(clip.first) + this.keyInterval, clip.end);
      while (clip.first < nextKey) clip.forget(clip.first);
    }
  }

  private clipWith(first: number, count: number): Clip | undefined {
    if (first >= this.oldest && first < this.end) return this.clip;
    return this.shelf.filter((c) => this.oldestOf(c) <= first && first + count <= c.end).pop();
  }

  private oldestOf(clip: Clip): number {
    return this.keyBefore(clip.first + this.keyInterval - 1);
  }

  private switchTo(next: Clip): void {
    const { clip } = this;
    this.clip = next;
    this.shelf = this.shelf.filter((older) => older.first < clip.first || older.end > clip.end);
    if (clip.payloads.size > 0) this.shelf.push(clip);
  }

  private isOverLimit(): boolean {
    const { seconds, bytes } = this.limits;
    const frames = this.shelf.reduce((sum, c) => sum + c.payloads.size, this.clip.payloads.size);
    return frames > seconds * FRAMES_PER_SECOND || this.bytes > bytes;
  }
}
