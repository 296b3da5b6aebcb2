// How soon, and how often, the player asks again.

import assert from "node:assert/strict";
import { test } from "node:test";
import { LECTURE } from "./support/network.js";
import { assertUnbroken, playing, Rig } from "./support/rig.js";

/** For a minute, edges hang up on the player just after they have admitted it. */
function admitAndDrop(rig: Rig): void {
  for (const end = rig.now() + 60_000; rig.now() < end;) {
    rig.heard.length = 0;
    rig.run(5);
    if (rig.heard.some(({ type }) => type === "admitted")) rig.openConnections[0]?.hangUp();
  }
}

const TROUBLES: Record<string, (rig: Rig) => void> = {
  "a start that is refused": (rig) => {
    rig.viewing.pause();
    rig.viewing.seek(50_000);
    rig.viewing.resume();
    rig.a.refusal = rig.b.refusal = "no_slot";
    rig.run(60_000);
  },
  "a recovery that is refused": (rig) => {
    rig.a.state = "dead";
    rig.b.refusal = "edge_full";
    rig.run(60_000);
  },
  "a recovery that is admitted and dropped": (rig) => {
    rig.openConnections[0]!.hangUp();
    admitAndDrop(rig);
  },
  "a recovery that is admitted and detached": (rig) => {
    for (let step = 0; step < 12_000; step++) {
      rig.openConnections.find(({ flowing }) => flowing)?.detach("slow_reader");
      rig.run(5);
    }
  },
  "a save with no quorum": (rig) => {
    rig.a.saveFailure = "no_quorum";
    rig.viewing.pause();
    rig.run(60_000);
  },
  "a connection for saving that is admitted and dropped": (rig) => {
    rig.viewing.seek(LECTURE.frames);
    rig.run(1000);
    rig.openConnections[0]!.hangUp();
    rig.viewing.claimPlace();
    rig.a.saveFailure = rig.b.saveFailure = "no_quorum";
    admitAndDrop(rig);
  },
};

for (const [trouble, endure] of Object.entries(TROUBLES)) {
  test(`backs off with jitter after ${trouble}`, () => {
    const [rig] = playing();
    endure(rig);
    const late = (rig.plays.length > 5 ? rig.plays : rig.saves)
      .map(({ at }) => at)
      .filter((at) => at > rig.now() - 40_000);
    const pauses = late.map((at, index) => at - late[index - 1]!).filter((pause) => pause > 100);
    assert(late.length < 50, `${late.length} attempts in 40 s`);
    assert(pauses.length >= 8 && Math.min(...pauses) >= 1000, pauses.join());
    assert(Math.max(...pauses) - Math.min(...pauses) > 1000, pauses.join());
  });
}

test("a failure soon after an outage is not made to wait for the outage's back-off", () => {
  const [rig] = playing();
  rig.a.state = rig.b.state = "dead";
  rig.run(30_000);
  rig.a.state = rig.b.state = "well";
  while (!rig.viewing.playhead.moving) rig.run(5);
  rig.run(2000);
  rig.painted.length = 0;
  rig.openConnections[0]!.edge.state = "dead";
  rig.run(5000);
  assert(rig.longestGap() <= 200, `a gap of ${rig.longestGap()} ms`);
});

test("a seek is refused within 500 ms when one edge is full and the other frozen", () => {
  const [rig] = playing();
  rig.a.refusal = "edge_full";
  rig.b.state = "frozen";
  rig.viewing.seek(50_000);
  rig.run(500);
  assert.deepEqual(rig.troubles, [{ kind: "refused", reason: "edge_full", retrying: false }]);
  rig.run(1000);
  assertUnbroken(rig, 650);
});

test("a victim asks a full successor again without waiting for the frozen edge", () => {
  const [rig] = playing();
  rig.a.state = "frozen";
  rig.b.refusal = "edge_full";
  rig.run(1000);
  rig.b.refusal = undefined;
  rig.run(2500);
  assertUnbroken(rig, 3000);
});

test("a second silent edge gets less of the viewer's time than the first", () => {
  const rig = new Rig(1010, { edges: ["a", "b", "c"] });
  rig.a.state = rig.b.state = "frozen";
  rig.run(1000);
  assert.deepEqual(
    rig.plays.map(({ edge, at }) => [edge, at - rig.plays[0]!.at]),
    [
      ["a", 0],
      ["b", 170],
      ["c", 215],
    ],
  );
  assertUnbroken(rig, 45);
});

test("a resume asks at once, whatever the back-off of the start before it", () => {
  const rig = new Rig(1010);
  rig.a.refusal = "no_slot";
  rig.run(20_000);
  for (const asked = rig.plays.length; rig.plays.length === asked;) rig.run(50);
  rig.run(50);
  rig.viewing.pause();
  rig.a.refusal = undefined;
  rig.viewing.resume();
  rig.run(500);
  assertUnbroken(rig, 45);
});

test("a resume with a second of video and no stream goes to the cluster, which may refuse", () => {
  const rig = new Rig(1010);
  rig.a.shared = false;
  rig.run(2000);
  rig.viewing.seek(rig.viewing.position - 25);
  rig.viewing.pause();
  rig.run(1000);
  rig.painted.length = 0;
  rig.a.refusal = "no_slot";
  rig.viewing.setSpeed(150);
  rig.viewing.resume();
  rig.run(2000);
  assert.deepEqual(rig.painted, []);
});

test("packets that vanish without a close are noticed while playing", () => {
  const [rig, connection] = playing({ edges: ["a"] });
  connection.severed = true;
  rig.run(3000);
  assertUnbroken(rig, 900);
});

for (const edges of [["a"], ["a", "b"]]) {
  test(`a connection that died in standby is replaced, with ${edges.length} in the route`, () => {
    const [rig, connection] = playing({ edges });
    rig.viewing.pause();
    rig.run(3000);
    connection.severed = true;
    rig.freeze(3_600_000);
    rig.viewing.seek(50_000);
    rig.viewing.resume();
    rig.run(500);
    assert.deepEqual(rig.starts(), [1010, 50_000]);
    assert.equal(rig.stored, 50_001);
  });
}

test("a pause is saved though its connection has died unnoticed", () => {
  const [rig, connection] = playing();
  rig.a.shared = connection.severed = true;
  rig.viewing.pause();
  rig.run(5000);
  assert.equal(rig.stored, rig.viewing.position);
});

test("a seek to a frame that is only expected does not wait for a frozen edge", () => {
  const [rig] = playing();
  rig.a.state = "frozen";
  rig.run(20);
  const { end } = rig.viewing.buffer;
  rig.viewing.seek(end);
  rig.run(500);
  assert.deepEqual(rig.starts(), [1010, end]);
});

test("an edge that is asked late is told how little time is left", () => {
  const rig = new Rig(1010);
  rig.a.state = "frozen";
  rig.run(8000);
  rig.b.state = "dead";
  rig.run(1000);
  const [first, second, ...recoveries] = rig.plays;
  assert.deepEqual([first?.within_ms, second?.within_ms], [undefined, 470 - 170 - 20]);
  assert(recoveries.length > 0 && recoveries.every(({ within_ms }) => within_ms === undefined));
});

test("a paused place is saved while its resume keeps being refused", () => {
  const [rig] = playing();
  rig.a.state = "frozen";
  rig.b.refusal = "no_slot";
  rig.run(500);
  rig.viewing.pause();
  const place = rig.viewing.position;
  rig.viewing.resume();
  rig.run(8000);
  const saves = rig.sent.filter(({ edge }) => edge === "b");
  assert(saves.some((message) => message.type === "save" && message.position === place));
});

test("a resume during a recovery asks as a victim", () => {
  const [rig, connection] = playing();
  connection.interrupt();
  rig.run(25);
  rig.viewing.pause();
  rig.viewing.resume();
  rig.run(25);
  assert.deepEqual(
    rig.plays.map(({ after_failure }) => after_failure),
    [undefined, true],
  );
});

for (const victim of ["edge", "stream server"]) {
  test(`a seek whose ${victim} dies before the first frame is repeated, not recovered`, () => {
    const [rig, connection] = playing();
    rig.a.saveFailure = rig.b.saveFailure = "no_quorum";
    rig.viewing.seek(50_013);
    rig.run(25);
    if (victim === "edge") rig.a.state = "dead";
    else connection.interrupt();
    rig.run(475);
    assert.deepEqual(rig.starts(), [1010, 50_013]);
    assert.deepEqual(
      rig.plays.map(({ after_failure }) => after_failure),
      [undefined, undefined, true],
    );
    assert.deepEqual(
      rig.plays.map(({ reason }) => reason),
      ["start", "seek", "seek"],
    );
  });
}

test("a refused seek is tried again if the one before it never got a frame", () => {
  const [rig, connection] = playing();
  rig.viewing.seek(50_013);
  rig.run(25);
  rig.a.refusal = "no_slot";
  connection.interrupt();
  rig.viewing.seek(60_013);
  rig.run(200);
  rig.a.refusal = undefined;
  rig.run(2000);
  assert.deepEqual(rig.starts(), [1010, 60_013]);
});

test("after a slow failure, a distant viewer asks a third edge while it can still answer", () => {
  const rig = new Rig(1010, { edges: ["a", "b", "c"] });
  rig.routes.handshake = 100;
  rig.a.state = rig.b.state = "frozen";
  rig.run(210);
  rig.a.state = "dead";
  rig.run(500);
  assert.equal(rig.plays[2]!.at - rig.plays[0]!.at, 470 - 100 - 50);
});

test("a late refusal by the first edge gives the silent second one no more time", () => {
  const [rig, connection] = playing({ edges: ["a", "b", "c"] });
  rig.a.state = "deaf";
  rig.b.state = "frozen";
  connection.say({ type: "detached", reason: "slow_reader", retry_ms: 0 });
  while (rig.plays.at(-1)!.edge !== "b") rig.run(10);
  const { request } = rig.plays.at(-1)!;
  connection.say({ type: "refused", request, reason: "edge_full", retry_ms: 200 });
  rig.run(200);
  assert.deepEqual(rig.plays.at(-1), { ...rig.plays.at(-1), edge: "c", request });
});

test("a distant victim hears out the edge after a full one", () => {
  const [rig] = playing({ edges: ["a", "b", "c"] });
  rig.routes.handshake = 400;
  rig.a.state = "dead";
  rig.b.state = rig.c.state = "frozen";
  rig.run(900);
  rig.b.state = "well";
  const { request } = rig.plays.at(-1)!;
  rig.openConnections[0]!.say({ type: "refused", request, reason: "edge_full", retry_ms: 200 });
  rig.run(500);
  assert.equal(rig.troubles.length, 0);
  rig.run(100);
  assert.equal(rig.troubles[0]?.reason, "edge_full");
});

for (const trouble of ["edge_full", "too_many_requests", "lost"] as const) {
  test(`a paused seek gets its picture in the end, after ${trouble}`, () => {
    const [rig, connection] = playing();
    rig.viewing.pause();
    if (trouble !== "lost") rig.a.refusal = rig.b.refusal = trouble;
    rig.viewing.seek(50_013);
    rig.run(25);
    if (trouble === "lost") connection.hangUp();
    rig.run(1000);
    rig.a.refusal = rig.b.refusal = undefined;
    rig.run(5000);
    assert.equal(rig.painted.at(-1)!.frame, 50_013);
    assert.equal(rig.stored, 50_013);
  });
}
