import assert from "node:assert/strict";
import { test } from "node:test";
import { Path } from "../player/core/path.js";
import { Playhead } from "../player/core/playhead.js";

test("a long first message leaves the starting cushion whole", () => {
  const firstShownAt = (frames: number, speed: number): number => {
    const playhead = new Playhead(new Path(80));
    playhead.run(speed, 0);
    let now = 0;
    while (!playhead.advance(now, frames)) now++;
    return now;
  };
  assert.equal(firstShownAt(12, 100), firstShownAt(1, 100));
  assert.equal(firstShownAt(23, 200), firstShownAt(1, 200));
  assert(firstShownAt(50, 100) < firstShownAt(1, 100));
});
