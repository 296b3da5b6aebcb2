// What saves and requests report of the screen.

import assert from "node:assert/strict";
import { test } from "node:test";
import { LECTURE } from "./support/network.js";
import { Rig } from "./support/rig.js";

function reporting(): Rig {
  const rig = new Rig(1010);
  rig.wantsSeen = true;
  rig.run(8000);
  return rig;
}

const all = (rig: Rig, name: "runs" | "starts_ms" | "freezes_ms"): number[] =>
  rig.saves.flatMap(({ seen }) => seen?.[name] ?? []);

test("saves report each frame once, and each goes on where the last ended", () => {
  const rig = reporting();
  for (const act of [
    () => rig.viewing.seek(1050),
    () => rig.viewing.seek(50_000),
    () => rig.viewing.pause(),
    () => rig.viewing.resume(),
    () => rig.viewing.stop(),
  ]) {
    act();
    rig.run(7000);
  }
  const frames = all(rig, "runs").reduce((sum, frame, at) => sum + (at % 2 ? frame : -frame), 0);
  assert.equal(frames, rig.painted.length);
  const reports = rig.saves.flatMap(({ seen }) => seen ?? []);
  reports.forEach(({ after }, at) => assert.equal(after, reports[at - 1]?.runs!.at(-1)));
  assert.equal(all(rig, "starts_ms").length, 4);
  assert.deepEqual(all(rig, "freezes_ms"), []);
});

test("steady play is reported in every fourth save, and when the page may vanish", () => {
  const rig = reporting();
  rig.run(60_000);
  assert.equal(rig.saves.filter(({ seen }) => seen).length, 4);
  rig.viewing.savePlace();
  rig.viewing.tick();
  assert.equal(all(rig, "runs").at(-1), rig.viewing.position);
});

test("the last frames of a lecture are reported as it ends", () => {
  const rig = reporting();
  rig.viewing.seek(LECTURE.frames - 50);
  rig.run(4000);
  assert.equal(all(rig, "runs").at(-1), LECTURE.frames);
});

test("an outage is told in requests while it lasts, and as a freeze afterwards", () => {
  const rig = reporting();
  const { state } = rig.a;
  rig.a.state = rig.b.state = "frozen";
  rig.run(21_000);
  rig.a.state = rig.b.state = state;
  rig.run(15_000);
  assert(rig.plays.some(({ waited_ms = 0 }) => waited_ms > 10_000));
  assert(Math.abs(Math.max(...all(rig, "freezes_ms")) - rig.longestGap()) < 50);
});

test("neither a hidden tab nor a suspended page is a freeze", () => {
  const rig = reporting();
  rig.viewing.pause();
  rig.run(30_000);
  rig.viewing.resume();
  rig.run(10_000, { tickEvery: 1000, visible: false });
  rig.freeze(5000);
  rig.run(10_000);
  assert.deepEqual(all(rig, "freezes_ms"), []);
});
