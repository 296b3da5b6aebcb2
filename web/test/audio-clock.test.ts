import assert from "node:assert/strict";
import { test } from "node:test";
import { AudioClock } from "../player/media/audio-clock.js";

const REFRESH_MS = 1000 / 60;

// The stretcher cuts the sound wherever the clock errs by more than 16 ms.
for (const stepMs of [2.7, 10, 21.3, 42.7, 85.3]) {
  test(`the clock runs evenly over sound that is rendered in steps of ${stepMs} ms`, () => {
    const clock = new AudioClock();
    for (let now = 0; now < 20_000; now += REFRESH_MS) {
      const time = clock.read((Math.floor(now / stepMs) * stepMs) / 1000, now);
      if (now > 1000) assert(Math.abs(1000 * time! - now) < 16, `${time} s at ${now} ms`);
    }
  });
}

test("a clock that has stood still is followed from where it goes on", () => {
  const clock = new AudioClock();
  assert.equal(clock.read(0, 100), undefined);
  clock.read(1, 1000);
  assert.equal(clock.read(1, 5000), undefined);
  assert.equal(clock.read(1.5, 6000), 1.5);
});
