import { FRAMES_PER_SECOND } from "./protocol.js";

export interface BufferLimits {
  seconds: number;
  bytes: number;
}

export const DEFAULT_LIMITS: BufferLimits = { seconds: 600, bytes: 128 << 20 };

/**
 * The time-shift buffer: one unbroken run of payloads. Past a limit it forgets its oldest key
 * interval, but never the screen's. Stopping the feed when nothing is left to forget is the
 * caller's job, by `capacity`.
 */
export class FrameBuffer {
  end = 0;
  bytes = 0;
  private readonly payloads = new Map<number, Uint8Array>();

  constructor(
    private readonly keyInterval: number,
    private readonly limits: BufferLimits,
  ) {}

  /** The first frame that can be decoded from what is here. */
  get oldest(): number {
    return this.keyBefore(this.first + this.keyInterval - 1);
  }

  /** How many frames may lie ahead of the screen, at the size of those that are here. */
  get capacity(): number {
    const byTime = this.limits.seconds * FRAMES_PER_SECOND;
    if (this.bytes === 0) return byTime;
    const byBytes = Math.floor((this.payloads.size * this.limits.bytes) / this.bytes);
    return Math.min(byTime, Math.max(byBytes - this.keyInterval, FRAMES_PER_SECOND));
  }

  at(frame: number): Uint8Array | undefined {
    return this.payloads.get(frame);
  }

  keyBefore(frame: number): number {
    return frame - (frame % this.keyInterval);
  }

  /** The next frame added is `frame`. Earlier ones stay if they lead up to it. */
  continueFrom(frame: number): void {
    const keepUntil = frame <= this.end ? frame : 0;
    while (this.payloads.size > 0 && this.end > keepUntil) this.forget(--this.end);
    this.end = frame;
  }

  /** Puts a lead-in before what is here. Frames that are here already are left alone. */
  prepend(first: number, payloads: Uint8Array[]): void {
    for (let payload; (payload = payloads[this.first - 1 - first]);) {
      this.keep(this.first - 1, payload);
    }
  }

  append(payloads: Uint8Array[], screen: number): void {
    for (const payload of payloads) this.keep(this.end++, payload);
    // The frame before the screen's position is the one on show.
    const needed = this.keyBefore(Math.max(screen - 1, 0));
    while (this.first < needed && this.isOverLimit()) {
      const nextKey = Math.min(this.keyBefore(this.first) + this.keyInterval, this.end);
      while (this.first < nextKey) this.forget(this.first);
    }
  }

  private get first(): number {
    return this.end - this.payloads.size;
  }

  private isOverLimit(): boolean {
    const { seconds, bytes } = this.limits;
    return this.payloads.size > seconds * FRAMES_PER_SECOND || this.bytes > bytes;
  }

  private keep(frame: number, payload: Uint8Array): void {
    this.payloads.set(frame, payload);
    this.bytes += payload.length;
  }

  private forget(frame: number): void {
    this.bytes -= this.payloads.get(frame)?.length ?? 0;
    this.payloads.delete(frame);
  }
}
