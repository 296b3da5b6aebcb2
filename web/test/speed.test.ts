// A faster speed that the cluster refuses, or is slow to grant.

import assert from "node:assert/strict";
import { test } from "node:test";
import { START_MS } from "../player/core/timing.js";
import { playing, Rig } from "./support/rig.js";

test("a faster speed that a resume drops is reported as given up", () => {
  const [rig] = playing();
  rig.viewing.pause();
  rig.run(4000);
  rig.viewing.setSpeed(200);
  rig.a.refusal = rig.b.refusal = "no_slot";
  rig.viewing.resume();
  rig.run(50);
  rig.a.refusal = rig.b.refusal = undefined;
  rig.run(2000);
  assert.deepEqual([rig.viewing.speed, rig.viewing.playhead.moving], [100, true]);
  assert.deepEqual(rig.troubles, [{ kind: "refused", reason: "no_slot", retrying: false }]);
});

/** The promise counts from the action, and not from the frame before it. */
function countGapsFromNow(rig: Rig): void {
  rig.painted.splice(0, rig.painted.length - 1);
  rig.painted[0]!.at = rig.now();
}

/** With 10 s in the buffer, the student chooses 1.25x. */
function fasterWhen(trouble: (rig: Rig) => void): Rig {
  const rig = new Rig(1010, { edges: ["a"] });
  rig.run(12_000);
  rig.viewing.seek(1010);
  rig.run(1000);
  trouble(rig);
  countGapsFromNow(rig);
  rig.viewing.setSpeed(125);
  return rig;
}

function assertPlaysOn(rig: Rig, speed: number): void {
  assert.deepEqual([rig.runs().length, rig.viewing.speed], [1, speed]);
  assert(rig.longestGap() <= START_MS, `a gap of ${rig.longestGap()} ms`);
  assert(rig.now() - rig.painted.at(-1)!.at < 50, "it has stopped");
}

test("the old speed plays on while no edge answers for a faster one", () => {
  const rig = fasterWhen(({ a }) => (a.state = "frozen"));
  rig.run(7000);
  assertPlaysOn(rig, 100);
  assert.deepEqual(rig.troubles[0], { kind: "refused", reason: "unreachable", retrying: false });
});

test("a faster speed that is granted late begins where the screen has got to", () => {
  const rig = fasterWhen((rig) => {
    rig.openConnections[0]!.hangUp();
    rig.a.handshakeDelay = 2000;
  });
  rig.run(30_000);
  assertPlaysOn(rig, 125);
});

test("a pause in the wait for a faster speed stays at the picture", () => {
  const rig = fasterWhen(({ a }) => (a.state = "frozen"));
  rig.decodeTime = 200;
  rig.run(2100);
  const { frame } = rig.painted.at(-1)!;
  rig.viewing.pause();
  rig.run(1000);
  assert.deepEqual([rig.viewing.position, rig.painted.at(-1)!.frame], [frame + 1, frame]);
});

for (const speed of [100, 125]) {
  test(`a resume from a sharper picture at ${speed}% plays the buffer while no edge answers`, () => {
    const [rig] = playing({ edges: ["a"] });
    rig.viewing.seek(1010);
    // A pause before any frame would paint the resume's first, and leave only its second to time.
    rig.run(500);
    rig.viewing.pause();
    rig.viewing.setSpeed(speed);
    rig.run(1000);
    rig.still = rig.viewing.buffer;
    rig.a.state = "frozen";
    countGapsFromNow(rig);
    rig.viewing.resume();
    rig.run(6000);
    assertPlaysOn(rig, 100);
  });
}
