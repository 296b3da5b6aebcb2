import assert from "node:assert/strict";
import { test } from "node:test";
import { type Connection, PAYLOAD_BYTES } from "./support/network.js";
import { assertUnbroken, playing, Rig } from "./support/rig.js";

for (const [state, longestGap] of [
  ["dead", 200],
  ["frozen", 900],
] as const) {
  test(`recovers on the successor when the edge is ${state}`, () => {
    const [rig] = playing();
    const acknowledged = rig.stored;
    rig.a.state = state;
    rig.run(3000);
    const { edge, reason, stream, viewing, frame, save, ...rest } = rig.plays[1]!;
    assert.deepEqual(
      [edge, reason, stream, viewing, save?.claim],
      ["b", "recover", 2 ** 53 - 1, 42, false],
    );
    assert.equal(save?.position, frame);
    assert.equal(rest.acknowledged, acknowledged);
    assertUnbroken(rig, longestGap);
  });
}

test("leaves an edge that sends but cannot hear", () => {
  const [rig] = playing();
  rig.a.state = "deaf";
  rig.run(8000);
  assert.equal(rig.viewing.feed.edge, "b");
  assertUnbroken(rig, 200);
});

test("asks a second edge when the first is slow, and closes the loser", () => {
  const rig = new Rig(1010);
  rig.a.state = "frozen";
  rig.run(1000);
  assert(rig.painted[0]!.at - rig.plays[0]!.at < 400);
  assertUnbroken(rig, 45);
});

test("a full edge sends it on to the next at once", () => {
  const rig = new Rig(1010);
  rig.a.refusal = "edge_full";
  rig.run(1000);
  assert(rig.plays[1]!.at - rig.plays[0]!.at < 50);
  assert.deepEqual(rig.troubles, []);
  assertUnbroken(rig, 45);
});

test("backs off with jitter while every edge is down, and comes back", () => {
  const [rig] = playing();
  rig.a.state = rig.b.state = "dead";
  rig.run(60_000);
  const times = rig.plays.filter(({ edge }) => edge === "b").map(({ at }) => at);
  assert(times.length > 10 && times.length < 40, `${times.length} attempts`);
  assert(new Set(times.slice(1).map((at, index) => at - times[index]!)).size > times.length / 2);
  assert.deepEqual(rig.troubles.at(-1), { kind: "refused", reason: "unreachable", retrying: true });
  rig.b.state = "well";
  rig.run(6000);
  assertUnbroken(rig, 66_000);
});

test("a refused start is tried again after the edge's delay, and saves nothing meanwhile", () => {
  const rig = new Rig(1010);
  rig.a.refusal = "no_slot";
  rig.run(300);
  assert.deepEqual(rig.troubles, [{ kind: "refused", reason: "no_slot", retrying: true }]);
  assert.equal(rig.sent.length, 1);
  rig.a.refusal = undefined;
  rig.run(1000);
  assert(rig.plays[1]!.at - rig.plays[0]!.at > 400);
  assertUnbroken(rig, 45);
});

test("a refused seek leaves the old stream playing", () => {
  const [rig] = playing();
  rig.a.refusal = "no_slot";
  rig.viewing.seek(50_000);
  rig.run(3000);
  assert.deepEqual(rig.troubles, [{ kind: "refused", reason: "no_slot", retrying: false }]);
  assertUnbroken(rig, 200);
});

test("a forbidden lecture is asked for once", () => {
  const rig = new Rig(0);
  rig.a.refusal = "forbidden";
  rig.run(30_000);
  assert.equal(rig.sent.length, 1);
  assert.deepEqual(rig.openConnections, []);
});

test("answers `interrupted` with the place where it will stand", () => {
  const [rig, connection] = playing();
  const frame = connection.next!;
  connection.next = undefined;
  connection.say({ type: "interrupted", frame });
  rig.run(500);
  assert.equal(rig.stored, frame);
  assert.equal(rig.sent.filter((message) => message.type === "save").at(-1)?.interrupted, frame);
  connection.flow(frame);
  rig.run(1000);
  assertUnbroken(rig, 700);
});

test("goes back when it is `rewound`, and says so", () => {
  const [rig, connection] = playing();
  const frame = rig.stored!;
  rig.a.saveFailure = "no_quorum";
  connection.say({ type: "interrupted", frame: connection.next! });
  connection.next = undefined;
  rig.run(500);
  connection.say({ type: "rewound", frame });
  connection.flow(frame);
  rig.run(1000);
  assert.deepEqual(rig.starts(), [1010, frame]);
  assert.deepEqual(rig.viewing.placeTrouble, { kind: "rewound", from: rig.runs()[0]![1] + 1 });
});

test("after a stall it never passes its acknowledged place unacknowledged", () => {
  const [rig] = playing();
  const acknowledged = rig.stored!;
  rig.a.state = "frozen";
  rig.b.saveFailure = "no_quorum";
  rig.run(4000);
  assert.deepEqual(rig.starts(), [1010, acknowledged]);
});

test("waits as long as `detached` says, and avoids an edge that has stalled", () => {
  for (const [reason, edge] of [
    ["slow_reader", "a"],
    ["edge_stalled", "b"],
  ] as const) {
    const [rig, connection] = playing();
    const told = rig.now();
    connection.next = undefined;
    connection.say({ type: "detached", reason, retry_ms: 600 });
    rig.run(3000);
    assert.deepEqual([rig.plays[1]?.reason, rig.plays[1]?.edge], ["recover", edge]);
    assert(rig.plays[1]!.at - told >= 600);
    assertUnbroken(rig, 1100);
  }
});

test("a handover is invisible, also if the new edge is early", () => {
  for (const due_in_ms of [1000, 500]) {
    const [rig, connection] = playing();
    connection.say({
      type: "handover",
      edge: "b",
      stream: 5,
      frame: connection.next! + 25,
      due_in_ms,
    });
    rig.run(4000);
    assert.equal(rig.viewing.feed.edge, "b");
    assert.equal(rig.plays.length, 2);
    assertUnbroken(rig, 45);
  }
});

test("a slow handshake does not shift a handover's schedule", () => {
  const [rig, connection] = playing();
  rig.b.handshakeDelay = 600;
  const frame = connection.next! + 37;
  connection.say({ type: "handover", edge: "b", stream: 5, frame, due_in_ms: 1480 });
  rig.run(4000);
  assert.equal(rig.viewing.feed.edge, "b");
  assertUnbroken(rig, 45);
});

test("declines a handover that comes too late", () => {
  const [rig, connection] = playing();
  connection.say({
    type: "handover",
    edge: "b",
    stream: 5,
    frame: connection.next! - 1,
    due_in_ms: 0,
  });
  rig.run(2000);
  assert.equal(rig.viewing.feed.edge, "a");
  assertUnbroken(rig, 45);
});

test("declines a handover that would shift the schedule", () => {
  const [rig, connection] = playing();
  rig.b.lateness = 200;
  connection.say({
    type: "handover",
    edge: "b",
    stream: 5,
    frame: connection.next! + 25,
    due_in_ms: 1000,
  });
  rig.run(3000);
  assert.equal(rig.viewing.feed.edge, "a");
  assertUnbroken(rig, 45);
});

test("never shows a frame that comes out of order or malformed", () => {
  const faults = [
    (connection: Connection) => connection.flow(connection.next! + 1),
    (connection: Connection) => connection.say(new Uint8Array([1, 0, 9, 0]).buffer),
  ];
  for (const fault of faults) {
    const [rig, connection] = playing();
    fault(connection);
    rig.run(2000);
    assert.equal(rig.viewing.feed.edge, "b");
    assertUnbroken(rig, 200);
  }
});

test("a superseded viewing plays on, and saves into its own place", () => {
  const [rig] = playing();
  rig.store.saveElsewhere(50_000);
  rig.run(5000);
  rig.sent.length = 0;
  rig.run(20_000);
  assert.equal(rig.viewing.placeTrouble, undefined);
  assert.deepEqual(
    rig.saves.map(({ claim }) => claim),
    [false, false, false, false],
  );
  assert.deepEqual(rig.store.frames, [50_000, rig.saves.at(-1)!.position]);
  assertUnbroken(rig, 45);
});

test("an edge that dies before its lead-in costs no picture", () => {
  const rig = new Rig(1010);
  rig.run(25);
  rig.a.state = "dead";
  rig.run(2000);
  assertUnbroken(rig, 45);
});

test("a rewind to before the buffer stays on its companions' stream", () => {
  const [rig, connection] = playing();
  connection.rewind(333);
  rig.run(2000);
  assert.deepEqual(rig.starts(), [1010, 333]);
  assert.equal(rig.plays.length, 1);
});

test("a rewind that brings no lead-in costs no picture", () => {
  const [rig, connection] = playing();
  connection.say({ type: "rewound", frame: 333 });
  connection.flow(333);
  rig.run(2000);
  assert.deepEqual(rig.starts(), [1010, 333]);
});

test("a stream server that dies before its lead-in costs no picture", () => {
  const rig = new Rig(1010);
  rig.a.hasty = true;
  rig.run(20);
  rig.openConnections[0]!.interrupt();
  rig.run(2000);
  assertUnbroken(rig, 45);
});

test("a refused seek while paused leaves no stream filling the memory", () => {
  const rig = new Rig(0, { limits: { seconds: 20, bytes: 1e9 } });
  rig.run(2000);
  rig.viewing.pause();
  rig.a.refusal = "no_slot";
  rig.viewing.seek(50_000);
  rig.run(60_000);
  assert(rig.viewing.buffer.bytes <= 500 * PAYLOAD_BYTES);
  rig.a.refusal = undefined;
  rig.viewing.resume();
  rig.run(1000);
  assert.deepEqual(rig.starts(), [0, 50_000]);
});

test("what the new edge says during a handover waits for the old edge's last frame", () => {
  const [rig, connection] = playing();
  const frame = connection.next! + 25;
  connection.say({ type: "handover", edge: "b", stream: 5, frame, due_in_ms: 60_000 });
  rig.run(100);
  rig.openConnections[1]!.say({ type: "detached", reason: "no_slot", retry_ms: 0 });
  rig.run(3000);
  assert.deepEqual([rig.plays[2]?.edge, rig.plays[2]?.frame], ["a", frame]);
  assertUnbroken(rig, 200);
});

test("a handover is dropped if the stream is interrupted before it is accepted", () => {
  const [rig, connection] = playing();
  rig.a.storeDelay = 200;
  connection.offerHandover("b");
  connection.interrupt();
  rig.run(3000);
  assert.equal(rig.viewing.feed.edge, "a");
  assert.deepEqual(
    rig.sent.filter(({ type }) => type === "halt"),
    [],
  );
  assertUnbroken(rig, 400);
});

test("a new edge that pauses before its turn does not end a handover", () => {
  const [rig, connection] = playing();
  connection.offerHandover("b");
  rig.run(100);
  rig.b.state = "frozen";
  rig.run(900);
  rig.b.state = "well";
  rig.run(3000);
  assert.equal(rig.plays.length, 2);
  assertUnbroken(rig, 45);
});

test("a page that was suspended and let go as a slow reader goes on without a gap", () => {
  const [rig, connection] = playing();
  rig.freeze(30_000);
  connection.detach("slow_reader");
  rig.run(2000);
  assertUnbroken(rig, 30_500);
});

test("a paused viewer in a hidden tab answers `interrupted` in time for their companions", () => {
  const [rig, connection] = playing();
  rig.viewing.pause();
  rig.run(1000);
  connection.interrupt();
  rig.run(100, { tickEvery: 60_000, visible: false });
  assert(connection.flowing);
});

for (const [change, reason] of [
  ["removed", "not_found"],
  ["replaced", "replaced"],
] as const) {
  test(`a ${change} lecture plays its buffer, and then stops and says so`, () => {
    const [rig, connection] = playing();
    rig.viewing.pause();
    rig.run(20_000);
    rig.viewing.resume();
    rig.run(1000);
    rig.a.refusal = rig.b.refusal = reason;
    connection.detach("no_slot");
    rig.run(15_000);
    assert.deepEqual([rig.viewing.paused, rig.troubles], [false, []]);
    const { end } = rig.viewing.buffer;
    rig.run(10_000);
    assert.deepEqual(rig.runs(), [[1010, end - 1]]);
    assert.deepEqual(rig.troubles, [{ kind: "refused", reason, retrying: false }]);
    assert(rig.plays.length < 6, `${rig.plays.length} requests`);
  });
}
