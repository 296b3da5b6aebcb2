import assert from "node:assert/strict";
import { test } from "node:test";
import type { Moment, Sighting } from "../dashboard/api.js";
import { indicators } from "../dashboard/promises.js";
import { TRACE_SECONDS, Traces } from "../dashboard/traces.js";

function seen(id: number, time: number, position: number, speed = 100): Sighting {
  return { id, time, position, speed, edge: "edge-1", length: 3600, viewers: 1 };
}

function moment(time: number, refused: number): Moment {
  const rest = {
    admitted: 0,
    slow_starts: 0,
    late_frames: 0,
    interrupted: 0,
    saved: 0,
    unsaved: 0,
  };
  return { time, refused, viewers: 0, receiving: 0, streams: 0, ...rest };
}

test("a stream at nominal rate is drawn level, at any speed", () => {
  const traces = new Traces(150);
  traces.add([seen(1, 100, 30, 150), seen(2, 100, 30)]);
  traces.add([seen(1, 110, 45, 150)]);
  assert.deepEqual(
    traces.all().map((path) => path.map((each) => traces.project(each))),
    [[45, 45]],
  );
});

test("a sighting counts once, and is forgotten in time", () => {
  const traces = new Traces(100);
  traces.add([seen(1, 100, 0)]);
  traces.add([seen(1, 100, 0)]);
  assert.equal(traces.all()[0]?.length, 1);
  traces.add([seen(2, 101 + TRACE_SECONDS, 0)]);
  assert.deepEqual(
    traces.all().map((path) => path[0]?.id),
    [2],
  );
});

test("the densest stretch counts live streams alone", () => {
  const traces = new Traces(100);
  traces.add([1, 2, 3, 4].map((id) => seen(id, 90, id)));
  traces.add([seen(5, 100, 200), seen(6, 100, 900), seen(7, 100, 904)]);
  assert.deepEqual(traces.densest(10), { middle: 902, streams: 2 });
});

test("a refusal marks the start promise for one minute", () => {
  const start = (history: Moment[]) =>
    indicators(history, undefined).find(({ promise }) => promise === "Start");
  const history = [moment(0, 0), moment(10, 3), moment(50, 3)];
  assert.equal(start(history)?.fine, false);
  assert.equal(start([...history, moment(65, 3)])?.fine, true);
});
