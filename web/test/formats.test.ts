import assert from "node:assert/strict";
import { test } from "node:test";
import { decode } from "../player/core/protocol.js";
import { edgesFor } from "../player/core/routes.js";
import { formatTime, linkToFrame, parseTime } from "../player/ui/time.js";
import { encodeFrames } from "./support/network.js";

test("a message of frames is refused if it is cut anywhere", () => {
  const whole = encodeFrames(2, 50, 2, 41.5, 7, true);
  const frames = decode(whole);
  assert(frames.type === "frames");
  const { leadIn, shared, first, period, payloads } = frames;
  assert.deepEqual([leadIn, shared, first, period, payloads.length], [true, true, 50, 41.5, 2]);
  for (let size = 0; size < whole.byteLength; size++) {
    assert.throws(() => decode(whole.slice(0, size)));
  }
});

test("bands move with the clock and wrap round", () => {
  const bands = [
    { start: 100, edges: ["a"] },
    { start: 500, edges: ["b"] },
  ];
  const owner = (frame: number, age: number): string | undefined =>
    edgesFor({ speed: 200, frames: 1000, bands }, frame, age)[0];
  assert.deepEqual(
    [owner(99, 0), owner(100, 0), owner(499, 0), owner(500, 0)],
    ["b", "a", "a", "b"],
  );
  assert.deepEqual([owner(549, 1000), owner(550, 1000), owner(0, 12_000)], ["a", "b", "a"]);
});

test("a list of owners stands where it differs from the bands", () => {
  const bands = [{ start: 0, edges: ["e-1:80", "e-9:80"] }];
  const owners = { prefix: "e-", suffix: ":80", names: "1 22 3 ", steps: [100, 50, 600] };
  const edges = (frame: number, age = 0): string =>
    edgesFor({ speed: 100, frames: 1000, bands, owners }, frame, age).join();
  assert.deepEqual(
    [edges(99), edges(149), edges(150), edges(750), edges(750, 1000)],
    ["e-3:80", "e-1:80,e-9:80", "e-22:80", "e-3:80", "e-22:80"],
  );
});

test("times are read in each form that links use", () => {
  for (const text of ["3845", "3845.01", "64:05", "1:04:05", "1h4m5s", "64m5s", "3845s"]) {
    assert.equal(parseTime(text), 3845 * 25, text);
  }
  for (const text of [null, "", "-5", "soon", "1:", "1e3"])
    assert.equal(parseTime(text), undefined);
  assert.deepEqual([0, 24, 1525, 96_125].map(formatTime), ["0:00", "0:00", "1:01", "1:04:05"]);
});

test("a link to a moment carries no token", () => {
  assert.equal(
    linkToFrame("https://course.example/?lecture=5&t=1#token=secret", 2090),
    "https://course.example/?lecture=5&t=83",
  );
});
