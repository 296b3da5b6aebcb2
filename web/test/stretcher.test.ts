import assert from "node:assert/strict";
import { test } from "node:test";
import { HOP, makeStereo, SAMPLE_RATE, Stretcher } from "../player/media/stretcher.js";

const RATES = [0.72, 0.96, 1.04, 1.5, 2];

/** One second of output. */
function stretch(wave: (sample: number) => number, rate: number): number[] {
  const source = Float32Array.from({ length: 2.5 * SAMPLE_RATE }, (_, sample) => wave(sample));
  const stretcher = new Stretcher();
  stretcher.add(0, [source, source]);
  const hop = makeStereo(HOP);
  const output = [];
  for (let done = 0; done < SAMPLE_RATE; done += HOP) {
    stretcher.render(done * rate, hop);
    output.push(...hop[0]);
  }
  return output;
}

const tone = (hertz: number) => (sample: number) =>
  Math.sin((2 * Math.PI * hertz * sample) / SAMPLE_RATE);

test("at normal speed the sound is unchanged after its fade-in", () => {
  const wave = (sample: number): number => Math.fround(Math.sin(sample * sample));
  assert(stretch(wave, 1).every((value, sample) => sample < HOP || value === wave(sample)));
});

test("the pitch of low and high voices is kept, with no click", () => {
  for (const hertz of [85, 233]) {
    for (const rate of RATES) {
      const output = stretch(tone(hertz), rate);
      const rises = output.filter((value, sample) => value > 0 && output[sample - 1]! <= 0).length;
      assert(Math.abs(rises - hertz) <= 1, `${hertz} Hz became ${rises} Hz at ${rate}`);
      const steepest = (1.3 * 2 * Math.PI * hertz) / SAMPLE_RATE;
      assert(
        output.slice(1).every((value, before) => Math.abs(value - output[before]!) < steepest),
      );
    }
  }
});

test("a sound comes within 30 ms of its place", () => {
  for (const rate of RATES) {
    const onset = 0.8 * SAMPLE_RATE * rate;
    const output = stretch((sample) => tone(150)(sample) * (sample < onset ? 0.01 : 1), rate);
    const heard = output.findIndex((value) => Math.abs(value) > 0.2) / SAMPLE_RATE;
    assert(Math.abs(heard - 0.8) < 0.03, `at ${heard} s for rate ${rate}`);
  }
});

test("sound from before a seek is never played after it", () => {
  const stretcher = new Stretcher();
  const loud = new Float32Array(4 * HOP).fill(1);
  stretcher.add(0, [loud, loud]);
  stretcher.add(1 << 20, makeStereo(HOP));
  const hop = makeStereo(HOP);
  stretcher.render((1 << 20) + 2 * HOP, hop);
  assert(hop[0].every((value) => value === 0));
});
