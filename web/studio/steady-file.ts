import { Refusal } from "./client.js";
import { crc32 } from "./crc32.js";

const END_BYTES = 64 << 10;

/**
 * Reads a chosen file, and throws a Refusal if it has changed. Firefox does not notice that, and
 * gives whatever has the file's name now.
 */
export class SteadyFile {
  /** All that has been read, by "from to". */
  private readonly ranges = new Map<string, { from: number; to: number; crc: number }>();
  private readonly endsRead: Promise<unknown>;

  constructor(private readonly file: File) {
    // It may wait for its turn, and a longer file in its place would be cut to this one's size.
    this.endsRead = Promise.allSettled([
      this.read(0, Math.min(END_BYTES, file.size)),
      this.read(Math.max(file.size - END_BYTES, 0), file.size),
    ]);
  }

  async read(from: number, to: number): Promise<{ bytes: ArrayBuffer; crc: number }> {
    const slice = this.file.slice(from, to);
    const bytes = await slice.arrayBuffer().catch(() => undefined);
    if (bytes?.byteLength !== to - from) throw new Refusal("file_changed");
    const [key, crc] = [`${from} ${to}`, crc32(new Uint8Array(bytes))];
    if (crc !== (this.ranges.get(key)?.crc ?? crc)) throw new Refusal("file_changed");
    this.ranges.set(key, { from, to, crc });
    return { bytes, crc };
  }

  /** Checks that the file still has all that was read from it. */
  async confirm(cancelled: AbortSignal): Promise<void> {
    await this.endsRead;
    for (const { from, to } of this.ranges.values()) {
      cancelled.throwIfAborted();
      await this.read(from, to);
    }
  }
}
