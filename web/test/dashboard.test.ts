import assert from "node:assert/strict";
import { test } from "node:test";
import type { ClusterNode, Moment, Sighting, Status } from "../dashboard/api.js";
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
    recovered: 0,
    unfed: 0,
  };
  return { time, refused, viewers: 0, receiving: 0, streams: 0, unheard_edges: 0, ...rest };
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

test("streams are not live once their sightings stop, even if all do", () => {
  const traces = new Traces(100);
  traces.add([seen(1, 100, 0)], 100);
  assert.equal(traces.livePositions().length, 1);
  traces.add([], 103);
  assert.deepEqual(traces.livePositions(), []);
});

function node(role: string, state = "up"): ClusterNode {
  return { name: `${role}-1`, role, state, address: "", obstacle: "", used: 0, capacity: 0 };
}

function statusAfter(history: Moment[], changes: Partial<Status> = {}): Status {
  return {
    ...{ director: "", troubles: [], unheard_edges: [], history_from: 0, lectures: [] },
    saving: true,
    zones: [],
    totals: history.at(-1)!,
    nodes: [node("edge"), node("stream")],
    ...changes,
  };
}

function verdicts(history: Moment[], changes: Partial<Status> = {}): (string | undefined)[] {
  return indicators(history, statusAfter(history, changes))
    .slice(0, 4)
    .map(({ verdict }) => verdict);
}

test("a refusal marks the start promise for one minute", () => {
  const history = [moment(-20, 0), moment(0, 0), moment(10, 3), moment(50, 3)];
  assert.deepEqual(verdicts(history), ["fine", "fine", "check", "fine"]);
  history.push(moment(65, 3));
  assert.deepEqual(verdicts(history), ["fine", "fine", "fine", "fine"]);
});

test("refusals have one count, and causes that add up to it", () => {
  const start = (last: Moment): string | undefined => {
    const history = [moment(0, 0), moment(40, 0), last];
    return indicators(history, statusAfter(history))[2]?.evidence.split("; ")[1];
  };
  assert.equal(start(moment(90, 0)), "0 refused");
  assert.equal(
    start({ ...moment(90, 13), refused_ceiling: 4 }),
    "13 refused: 4 for want of edge.capacity, 9 with no shortage, as when an edge drains or a node fails",
  );
  assert.equal(
    start({ ...moment(90, 1), refused_slots: 2, refused_link: 1 }),
    "3 refused: 2 for want of stream slots, 1 for want of bandwidth",
  );
});

test("the rate is not fine while many viewers lose it, though no frame left late", () => {
  const after = (held_up: number): Moment[] => [
    moment(0, 0),
    { ...moment(90, 0), receiving: 1000, held_up },
  ];
  assert.deepEqual(verdicts(after(30)), ["fine", "fine", "fine", "fine"]);
  assert.deepEqual(verdicts(after(300)), ["fine", "check", "fine", "fine"]);
});

test("a few late frames in a rush are no fault of the rate, but those of a stall are", () => {
  const after = (late_frames: number): Moment[] => [
    moment(0, 0),
    moment(40, 0),
    { ...moment(90, 0), receiving: 400, late_frames },
  ];
  assert.deepEqual(verdicts(after(32)), ["fine", "fine", "fine", "fine"]);
  assert.deepEqual(verdicts(after(200 * 12)), ["fine", "check", "fine", "fine"]);
});

test("no report is never read as fine", () => {
  const quiet = [moment(0, 0), moment(30, 0), moment(90, 0)];
  const unknown = Array(4).fill("unknown");
  assert.deepEqual(verdicts(quiet, { unheard_edges: ["edge-2"] }), unknown);
  assert.deepEqual(verdicts(quiet, { nodes: [] }), unknown);
  assert.deepEqual(verdicts(quiet.slice(0, 2)), unknown);
  assert.equal(indicators([], undefined)[0]?.verdict, "unknown");
});

test("resume is not fine while the store cannot save, though nobody watches", () => {
  const quiet = [moment(0, 0), moment(30, 0), moment(90, 0)];
  assert.deepEqual(verdicts(quiet, { saving: false }), ["fine", "fine", "fine", "check"]);
});

test("an outage that began over a minute ago is not fine", () => {
  const quiet = [moment(0, 0), moment(30, 0), moment(90, 0)];
  for (const nodes of [
    [node("edge", "unready"), node("stream", "down")],
    [node("edge", "unready"), node("stream")],
  ])
    assert.deepEqual(verdicts(quiet, { nodes }), ["check", "check", "check", "fine"]);
});

test("viewers who get nothing are not fine, though every node is up", () => {
  const history = [0, 30, 90].map((time) => ({ ...moment(time, 0), unfed: 500 * time }));
  assert.deepEqual(verdicts(history), ["check", "check", "fine", "fine"]);
});
