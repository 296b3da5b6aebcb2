// The saved position when the store, or the way to it, is in trouble.

import assert from "node:assert/strict";
import { test } from "node:test";
import { EdgeWatch } from "../player/core/edge-watch.js";
import type { Link } from "../player/core/link.js";
import { assertUnbroken, playing, Rig } from "./support/rig.js";

/** Its device's acknowledged position is frame 0. */
function withNoQuorumFromTheStart(): Rig {
  const rig = new Rig(1010);
  rig.a.saveFailure = rig.b.saveFailure = "no_quorum";
  rig.run(8000);
  rig.viewing.device.stored = 0;
  return rig;
}

test("every request of a viewing names its acknowledged position", () => {
  const [rig, connection] = playing();
  const acknowledged = rig.stored;
  connection.offerHandover("b");
  rig.run(2000);
  rig.viewing.seek(50_000);
  rig.run(50);
  assert.deepEqual(
    rig.plays.slice(1).map((play) => [play.reason, play.acknowledged]),
    [
      ["handover", acknowledged],
      ["seek", acknowledged],
    ],
  );
});

test("after a stall the screen waits for its first acknowledgement too", () => {
  const rig = new Rig(1010);
  rig.a.storeDelay = 1200;
  rig.run(1000);
  rig.a.state = "frozen";
  Object.assign(rig.b, { hasty: true, storeDelay: 1000 });
  rig.run(500);
  const painted = rig.painted.length;
  while (!rig.heard.some(({ type }) => type === "saved")) rig.run(5);
  assert.equal(rig.painted.length, painted);
  rig.run(1000);
  assertUnbroken(rig, 2000);
});

for (const hasty of [false, true]) {
  const who = hasty ? "the player" : "the edge";
  test(`${who} goes back to the acknowledged position however far that is, and a seek returns`, () => {
    const rig = withNoQuorumFromTheStart();
    rig.a.state = "frozen";
    Object.assign(rig.b, { hasty, storeDelay: 200 });
    rig.run(3000);
    assert.deepEqual(rig.starts(), [1010, 0]);
    const stoodAt = rig.runs()[0]![1] + 1;
    assert.deepEqual(rig.viewing.placeTrouble, { kind: "rewound", from: stoodAt });
    // A seek would ask for a stream of its own, and could be refused.
    assert(rig.plays.slice(1).every(({ reason }) => reason === "recover"));
    rig.viewing.seek(stoodAt);
    rig.run(1000);
    assert.deepEqual(rig.starts(), [1010, 0, stoodAt]);
    assert.deepEqual(rig.viewing.placeTrouble, { kind: "unsaved" });
  });
}

test("the way back outlasts a second rewind and a refused seek", () => {
  const rig = withNoQuorumFromTheStart();
  for (let failure = 0; failure < 2; failure++) {
    rig.openConnections[0]!.interrupt();
    rig.run(3000);
  }
  assert.deepEqual(rig.starts(), [1010, 0, 0]);
  const place = rig.viewing.placeTrouble;
  assert(place?.kind === "rewound" && place.from > 1200);
  rig.a.refusal = "no_slot";
  rig.viewing.seek(place.from);
  rig.run(1000);
  assert.deepEqual(rig.viewing.placeTrouble, place);
});

test("the way back is dropped once the lecture has got there", () => {
  const [rig, connection] = playing();
  rig.a.saveFailure = "no_quorum";
  connection.interrupt();
  rig.run(1000);
  assert.equal(rig.viewing.placeTrouble?.kind, "rewound");
  rig.run(3000);
  assert.deepEqual(rig.viewing.placeTrouble, { kind: "unsaved" });
});

test("saves that fail for long are owned up to, and a failover is not", () => {
  const [rig] = playing();
  rig.a.state = "frozen";
  for (let step = 0; step < 100; step++) {
    rig.run(100);
    assert.equal(rig.viewing.placeTrouble, undefined);
  }
  rig.b.saveFailure = "no_quorum";
  rig.run(9000);
  assert.deepEqual(rig.viewing.placeTrouble, { kind: "unsaved" });
  rig.b.saveFailure = undefined;
  rig.run(5000);
  assert.equal(rig.viewing.placeTrouble, undefined);
  assertUnbroken(rig, 900);
});

test("a stream server that fails before the first frame leaves the position alone", () => {
  const rig = new Rig(500);
  rig.store.saveElsewhere(9000);
  rig.run(20);
  rig.openConnections[0]!.interrupt();
  rig.run(100);
  rig.viewing.stop();
  rig.run(1000);
  assert.deepEqual([rig.painted, rig.stored], [[], 9000]);
});

test("a seek while paused is saved, though the old stream fails meanwhile", () => {
  const [rig, connection] = playing();
  rig.viewing.pause();
  connection.interrupt();
  rig.viewing.seek(50_000);
  rig.run(3000);
  assert.equal(rig.stored, 50_000);
});

for (const order of ["before", "after"]) {
  test(`a pause ${order} a seek in an outage is saved when an edge is back`, () => {
    const [rig] = playing();
    rig.a.state = rig.b.state = "dead";
    rig.viewing.pause();
    rig.run(100);
    rig.viewing.seek(50_000);
    if (order === "after") {
      rig.viewing.resume();
      rig.run(2000);
      rig.viewing.pause();
    }
    rig.run(5000);
    rig.b.state = "well";
    rig.run(5000);
    assert.equal(rig.stored, 50_000);
    rig.viewing.resume();
    rig.run(500);
    assert.deepEqual(rig.starts(), [1010, 50_000]);
  });
}

test("a last save outlasts a store that is away for 20 s", () => {
  const [rig] = playing();
  rig.a.saveFailure = "no_quorum";
  rig.viewing.stop();
  rig.run(20_000);
  rig.a.saveFailure = undefined;
  rig.run(5000);
  assert.equal(rig.stored, rig.viewing.position);
});

for (const victim of ["edge", "stream server"]) {
  test(`the victims of one ${victim} do not go on saving in step`, () => {
    const seconds = new Set<number>();
    for (let seed = 1; seed <= 20; seed++) {
      const [rig, connection] = playing({ seed: seed * 7919 });
      if (victim === "edge") rig.a.state = "dead";
      else connection.interrupt();
      rig.run(1000);
      rig.sent.length = 0;
      rig.run(5000);
      seconds.add(Math.floor(rig.saves[0]!.at / 1000));
    }
    assert(seconds.size >= 3);
  });
}

test("a superseded viewing goes on after a failure, without waiting for the store", () => {
  const [rig, connection] = playing();
  rig.a.saveFailure = rig.b.saveFailure = "superseded";
  rig.run(5000);
  connection.interrupt();
  rig.run(2000);
  rig.a.state = "frozen";
  Object.assign(rig.b, { hasty: true, storeDelay: 1200 });
  rig.run(3000);
  assert.equal(rig.viewing.placeTrouble, undefined);
  assertUnbroken(rig, 900);
});

test("a `rewound` that is later than the acknowledged position is not believed", () => {
  const [rig, connection] = playing();
  const acknowledged = rig.stored!;
  rig.a.saveFailure = "no_quorum";
  connection.rewind(acknowledged + 30);
  rig.run(6000);
  assert.deepEqual(rig.starts(), [1010, acknowledged]);
  assert(rig.now() - rig.painted.at(-1)!.at < 50);
});

test("a stalled screen goes back only when its own save has found no quorum", () => {
  const rig = withNoQuorumFromTheStart();
  rig.a.state = "frozen";
  Object.assign(rig.b, { hasty: true, storeDelay: 1300 });
  rig.run(1300);
  assert.deepEqual(rig.starts(), [1010]);
  rig.run(1300);
  assert.deepEqual(rig.starts(), [1010, 0]);
});

test("a recovery from an acknowledged place does not wait for the store", () => {
  const [rig, connection] = playing();
  rig.a.storeDelay = 200;
  connection.interrupt();
  rig.run(235);
  rig.a.state = "dead";
  Object.assign(rig.b, { saveFailure: "no_quorum", storeDelay: 1300 });
  rig.run(2000);
  assert.equal(rig.plays.at(-1)?.save, undefined);
  assertUnbroken(rig, 400);
});

test("a screen that goes back to before its buffer waits for those frames, however long", () => {
  const rig = withNoQuorumFromTheStart();
  rig.a.hasty = true;
  // An earlier refusal holds the player's next request back.
  rig.viewing.onRefused("no_slot", 3000);
  const [connection] = rig.openConnections;
  const frame = connection!.next!;
  connection!.say({ type: "interrupted", frame });
  connection!.flow(frame, 500);
  rig.run(8000);
  assert.deepEqual(rig.starts(), [1010, 0]);
});

/** It is paused, and another device has since saved frame 50,000. */
function overtaken(): Rig {
  const [rig] = playing();
  rig.viewing.pause();
  rig.run(4000);
  rig.store.saveElsewhere(50_000);
  return rig;
}

test("a paused seek is kept below the place of a later device", () => {
  const rig = overtaken();
  rig.viewing.seek(1020);
  rig.run(1000);
  assert.deepEqual(rig.store.frames, [50_000, 1020]);
});

for (const place of [1020, 50_000]) {
  test(`the place that is played next is saved: frame ${place}`, () => {
    const rig = overtaken();
    rig.viewing.seek(place);
    rig.run(1000);
    rig.viewing.resume();
    rig.run(6000);
    assert(rig.stored! > place + 100 && rig.stored! < place + 150);
    assert.equal(rig.store.frames[1], 50_000);
    assert.equal(rig.viewing.placeTrouble, undefined);
  });
}

test("a ticket that comes after a pause is not used", () => {
  const rig = overtaken();
  rig.a.storeDelay = 500;
  rig.viewing.resume();
  rig.run(300);
  rig.viewing.pause();
  rig.run(100);
  rig.store.saveElsewhere(50_000);
  rig.run(3000);
  assert(rig.heard.some(({ type }) => type === "ticket"));
  assert.deepEqual(rig.store.frames, [50_000, rig.viewing.position]);
});

test("a stalled screen waits for a save of an earlier frame to be replaced", () => {
  const [rig, connection] = playing();
  rig.a.storeDelay = 200;
  rig.viewing.seek(rig.viewing.buffer.end - 3);
  rig.run(20);
  connection.interrupt();
  const stalledAt = rig.viewing.buffer.end;
  while (rig.painted.at(-1)!.frame !== stalledAt) rig.run(5);
  assert(
    rig.stored! >= stalledAt,
    `the store has ${rig.stored}, and the screen is at ${stalledAt}`,
  );
});

test("an edge is not taken for deaf while its answer may be behind a lead-in", () => {
  const rig = new Rig(0);
  const watch = new EdgeWatch(rig, rig.routes);
  const talking = { silence: { exceeds: () => false } } as unknown as Link;
  watch.onAdmitted(Infinity);
  watch.onSaveSent(1);
  for (let part = 0; part < 20; part++) {
    rig.freeze(300);
    watch.onLeadIn();
    assert(!watch.isLost(talking), `after ${part} parts`);
  }
  rig.freeze(30_000);
  assert(watch.isLost(talking));
});
