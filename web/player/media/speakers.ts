import { findDecoder, type MakeDecoder } from "./sound-decoders.js";
import { SAMPLE_RATE } from "./stretcher.js";

// Long enough for a page to go from one lecture to the next.
const REST_AFTER_MS = 5000;

/**
 * The page's one audio context, with the scripts that sound needs. They come from the edge that
 * served the player, so they are fetched at once and only once: it may be gone by the next lecture.
 */
export class Speakers {
  private made?: AudioContext;
  private worklet?: Promise<void>;
  private loaded?: Promise<URL>;
  private failures = 0;
  private trustsOwnDecoder = true;
  private users = 0;
  private restTimer = 0;

  /** The scripts lie beside `player`. */
  constructor(private readonly player: URL) {
    // A lecture with sound tries again, and tells the student.
    this.load().catch(() => undefined);
    this.restSoon();
  }

  /** Until `release`. */
  take(): AudioContext {
    this.users++;
    clearTimeout(this.restTimer);
    void this.context.resume();
    return this.context;
  }

  release(): void {
    if (--this.users === 0) this.restSoon();
  }

  /** A decoder for one lecture. Rejects if the browser cannot make sound, or a script has not come. */
  async decoder(): Promise<MakeDecoder> {
    return findDecoder(await this.load(), this.trustsOwnDecoder);
  }

  /** A browser may offer a decoder that does not work. */
  distrustOwnDecoder(): void {
    this.trustsOwnDecoder = false;
  }

  /** Gives the address under which the browser holds the decoder's library, if it needs that. */
  private load(): Promise<URL> {
    return (this.loaded ??= this.fetchScripts().catch((error: unknown) => {
      this.loaded = undefined;
      this.failures++;
      throw error;
    }));
  }

  private get context(): AudioContext {
    return (this.made ??= new AudioContext({ sampleRate: SAMPLE_RATE }));
  }

  private restSoon(): void {
    this.restTimer = window.setTimeout(() => void this.made?.suspend(), REST_AFTER_MS);
  }

  private async fetchScripts(): Promise<URL> {
    // A browser never fetches a module again from an address that has failed.
    const query = this.failures === 0 ? "" : `?attempt=${this.failures}`;
    this.worklet ??= this.context.audioWorklet
      .addModule(new URL(`sound-worklet.js${query}`, this.player))
      .catch((error: unknown) => {
        this.worklet = undefined;
        throw error;
      });
    const library = new URL(`opus.js${query}`, this.player);
    await Promise.all([findDecoder(library, this.trustsOwnDecoder), this.worklet]);
    return library;
  }
}
