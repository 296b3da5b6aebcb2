import type Hls from "hls.js";

/** hls.js, which only the edge that served the player may give, by a page's security policy. */
export class HlsLibrary {
  private loading?: Promise<typeof Hls>;
  private failures = 0;

  constructor(private readonly address: URL) {}

  /** For a page that may soon need it, when that edge might be gone. It tries once. */
  fetchEarly(): void {
    if (this.failures === 0) this.load().catch(() => undefined);
  }

  /** Nothing on an iPhone, which has no Media Source and plays HLS by itself. */
  async load(): Promise<typeof Hls | undefined> {
    if (typeof MediaSource === "undefined") return undefined;
    return (this.loading ??= this.fetch());
  }

  private async fetch(): Promise<typeof Hls> {
    try {
      // A browser never fetches a module again from an address that has failed.
      const address = `${this.address.href}?attempt=${this.failures}`;
      return ((await import(address)) as typeof import("../hls.js")).default;
    } catch (error) {
      this.failures++;
      this.loading = undefined;
      throw error;
    }
  }
}
