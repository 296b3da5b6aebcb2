export const SAMPLE_RATE = 48_000;
export const SAMPLES_PER_FRAME = 1920;
/** The stretcher works in steps of 10 ms. */
export const HOP = 480;

// Half of the longest period of a voice, so the search always spans a whole one.
const SEARCH = 384;
// Twice the search, so a splice always jumps. Many tiny splices would change the pitch.
const TOLERANCE = 2 * SEARCH;
const COARSE_STEP = 4;
const RING_SAMPLES = 1 << 17;

export type Stereo = [Float32Array, Float32Array];

export function makeStereo(samples: number): Stereo {
  return [new Float32Array(samples), new Float32Array(samples)];
}

/**
 * Plays sound at any pace with its pitch kept, by waveform-similarity overlap-add. It copies the
 * sound unchanged while that stays near the wanted place. Otherwise it fades over to the spot
 * near that place which most resembles what would have come next.
 */
export class Stretcher {
  private readonly ring = makeStereo(RING_SAMPLES);
  /** The ring holds these samples of the lecture. All others count as silence. */
  private from = 0;
  private to = 0;
  /** The sample that follows the last one played. Absent during silence. */
  private natural?: number;

  add(start: number, [left, right]: Stereo): void {
    if (start !== this.to) this.from = start;
    this.to = start + left.length;
    this.from = Math.max(this.from, this.to - RING_SAMPLES);
    for (let index = 0; index < left.length; index++) {
      const slot = (start + index) % RING_SAMPLES;
      this.ring[0][slot] = left[index]!;
      this.ring[1][slot] = right[index]!;
    }
  }

  holds(place: number): boolean {
    return place >= this.from && place < this.to;
  }

  /** Fills `output` with one hop from about sample `place`. With none, it fades to silence. */
  render(place: number | undefined, output: Stereo): void {
    const { natural } = this;
    const start = place === undefined ? undefined : this.chooseStart(Math.round(place));
    for (const channel of [0, 1] as const) {
      for (let index = 0; index < HOP; index++) {
        const old = natural === undefined ? 0 : this.sample(channel, natural + index);
        const fresh = start === undefined ? 0 : this.sample(channel, start + index);
        output[channel][index] = old + ((fresh - old) * index) / HOP;
      }
    }
    this.natural = start === undefined ? undefined : start + HOP;
  }

  private sample(channel: 0 | 1, at: number): number {
    return this.holds(at) ? this.ring[channel][at % RING_SAMPLES]! : 0;
  }

  private chooseStart(place: number): number {
    const { natural } = this;
    if (natural === undefined) return place;
    if (Math.abs(natural - place) <= TOLERANCE) return natural;
    const rough = this.mostSimilar(natural, place, SEARCH, COARSE_STEP);
    return this.mostSimilar(natural, rough, COARSE_STEP, 1);
  }

  private mostSimilar(natural: number, centre: number, reach: number, step: number): number {
    let best = centre;
    let bestScore = 0;
    for (let start = centre - reach; start <= centre + reach; start += step) {
      let product = 0;
      let energy = 1e-9;
      for (let index = 0; index < HOP; index += COARSE_STEP) {
        const candidate = this.sample(0, start + index) + this.sample(1, start + index);
        product += candidate * (this.sample(0, natural + index) + this.sample(1, natural + index));
        energy += candidate * candidate;
      }
      const score = product / Math.sqrt(energy);
      if (score > bestScore) [best, bestScore] = [start, score];
    }
    return best;
  }
}
