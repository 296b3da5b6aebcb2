import assert from "node:assert/strict";
import { test } from "node:test";
import { Path } from "../player/core/path.js";
import { Playhead } from "../player/core/playhead.js";
import { LECTURE, PAYLOAD_BYTES } from "./support/network.js";
import { Rig } from "./support/rig.js";

function playing(frame = 1010, duration = 3000): Rig {
  const rig = new Rig(frame);
  rig.run(duration);
  return rig;
}

test("starts on the frame asked for, between key frames, and saves every 5 s", () => {
  const rig = playing(1010, 11_000);
  assert.deepEqual(rig.starts(), [1010]);
  assert(rig.painted[0]!.at - rig.plays[0]!.at < 200);
  const saves = rig.sent.filter((message) => message.type === "save");
  assert.deepEqual(
    saves.map(({ sequence }) => sequence),
    [1, 2, 3],
  );
  assert.deepEqual(
    saves.map(({ position }) => position),
    [1011, 1136, 1261],
  );
});

test("continues from the stored position", () => {
  const rig = new Rig(undefined);
  rig.store.saveElsewhere(4321);
  rig.run(1000);
  assert.deepEqual(rig.starts(), [4321]);
});

test("leaving before the first frame leaves the position alone", () => {
  const rig = playing(500, 60);
  rig.viewing.stop();
  rig.run(1000);
  assert.equal(rig.stored, undefined);
  assert.deepEqual(rig.openConnections, []);
});

test("a stop saves, waits for the answer and closes, even if its edge has just died", () => {
  const rig = playing();
  rig.a.state = "dead";
  rig.viewing.stop();
  rig.run(1000);
  assert.equal(rig.stored, rig.painted.at(-1)!.frame + 1);
  assert.equal(rig.plays.at(-1)?.feed, false);
  assert.deepEqual(rig.openConnections, []);
});

test("the screen keeps within 5% of nominal while the stream is steered", () => {
  const rig = playing(0, 100);
  for (const steering of [0.96, 1, 1.04, 0.96, 0.96]) {
    rig.a.steering = steering;
    rig.run(30_000);
  }
  assert.deepEqual(rig.starts(), [0]);
  assert(rig.longestGap() <= 45);
  for (const from of rig.painted) {
    const to = rig.painted.find(({ at }) => at >= from.at + 10_000);
    const rate = to ? ((to.frame - from.frame) * 40) / (to.at - from.at) : 1;
    assert(rate > 0.95 && rate < 1.05, `rate ${rate} from frame ${from.frame}`);
  }
});

test("a pause and a rewind stay on a shared stream", () => {
  const rig = playing(0, 20_000);
  rig.viewing.pause();
  rig.run(30_000);
  assert.equal(rig.stored, rig.painted.at(-1)!.frame + 1);
  rig.viewing.resume();
  rig.run(2000);
  rig.viewing.seek(113);
  rig.run(2000);
  rig.viewing.seek(1001);
  rig.run(2000);
  assert.deepEqual(rig.starts(), [0, 113, 1001]);
  assert.equal(rig.plays.length, 1);
});

test("a viewer alone on a stream gives it up at a rewind, and never runs dry", () => {
  const rig = new Rig(0);
  rig.a.shared = false;
  rig.run(30_000);
  rig.viewing.seek(100);
  rig.run(200);
  rig.painted.length = 0;
  rig.run(60_000);
  assert(rig.plays[1]!.patience_ms! > 20_000);
  assert.equal(rig.runs().length, 1);
  assert(rig.longestGap() <= 45);
});

test("a seek back to what a far seek left is served from memory", () => {
  const rig = new Rig(0);
  rig.run(30_000);
  rig.viewing.seek(40_000);
  rig.run(2000);
  rig.viewing.seek(113);
  rig.run(60_000);
  assert.deepEqual(rig.starts(), [0, 40_000, 113]);
  assert(rig.plays[2]!.patience_ms! > 20_000);
  assert(rig.painted.at(-1)!.frame > 1500);
});

test("the buffer is bounded in bytes as well as in seconds", () => {
  for (const limits of [
    { seconds: 20, bytes: 1e9 },
    { seconds: 600, bytes: 500 * PAYLOAD_BYTES },
  ]) {
    const rig = new Rig(0, { limits });
    let most = 0;
    for (const action of ["resume", "pause", "resume"] as const) {
      rig.viewing[action]();
      for (let second = 0; second < 60; second++) {
        rig.run(1000);
        most = Math.max(most, rig.viewing.buffer.bytes / PAYLOAD_BYTES);
      }
    }
    assert(most > 450 && most <= 500, `held ${most} frames`);
    assert.deepEqual(rig.starts(), [0]);
    assert(rig.painted.length > 2950);
  }
});

test("frames that come during a booking do not push the sought one out of a full buffer", () => {
  let booked = 0;
  for (let phase = 0; phase < 2000; phase += 20) {
    const rig = new Rig(0, { limits: { seconds: 20, bytes: 1e9 } });
    rig.run(24_000 + phase);
    const asked = rig.plays.length;
    rig.viewing.seek(rig.viewing.buffer.oldest + 1);
    rig.run(500);
    if (!rig.plays[asked]?.book) continue;
    booked++;
    assert.equal(rig.plays.length, asked + 1, `at ${phase} ms`);
  }
  assert(booked > 50);
});

test("a burst of seeks ends on the last, within the edge's limit on requests", () => {
  const rig = playing();
  for (let seek = 1; seek <= 100; seek++) {
    rig.viewing.seek(seek * 777);
    rig.run(10);
  }
  rig.run(1000);
  assert.deepEqual(rig.starts(), [1010, 77_700]);
  assert(rig.plays.length <= 30);
});

test("a seek while paused shows its frame and stays paused", () => {
  const rig = playing();
  rig.viewing.pause();
  rig.viewing.seek(50_013);
  rig.run(3000);
  assert.deepEqual(rig.runs().at(-1), [50_013, 50_013]);
  assert.equal(rig.stored, 50_013);
  assert(rig.viewing.buffer.end < 50_025);
  rig.viewing.resume();
  rig.run(1000);
  assert.deepEqual(rig.starts(), [1010, 50_013]);
  assert(rig.painted.at(-1)!.frame > 50_030);
});

test("a change of speed skips and repeats nothing", () => {
  const rig = playing();
  rig.viewing.setSpeed(200);
  rig.run(1000);
  const before = rig.painted.length;
  rig.run(10_000);
  assert(Math.abs(rig.painted.length - before - 500) < 10);
  assert.deepEqual(rig.starts(), [1010]);
});

test("plays to the last frame, and can seek back afterwards", () => {
  const rig = playing(LECTURE.frames - 30);
  assert.deepEqual(rig.runs(), [[LECTURE.frames - 30, LECTURE.frames - 1]]);
  assert.equal(rig.stored, LECTURE.frames);
  rig.viewing.seek(LECTURE.frames + 99);
  assert(rig.viewing.ended);
  rig.viewing.seek(7);
  rig.viewing.resume();
  rig.run(1000);
  assert.deepEqual(rig.starts(), [LECTURE.frames - 30, 7]);
  assert(rig.painted.at(-1)!.frame > 20);
});

test("a seek to the last frame shows it, and one past it only ends the lecture", () => {
  for (const target of [LECTURE.frames - 1, LECTURE.frames, LECTURE.frames + 1]) {
    const rig = playing();
    rig.viewing.seek(target);
    rig.run(1000);
    assert.deepEqual(rig.starts(), target < LECTURE.frames ? [1010, target] : [1010]);
    assert.deepEqual([rig.viewing.ended, rig.stored], [true, LECTURE.frames]);
  }
});

test("a hidden tab with one timer a minute keeps playing and saving", () => {
  const rig = playing(0);
  rig.run(300_000, { tickEvery: 60_000, visible: false });
  assert(Math.abs(rig.stored! - 7575) < 150);
  rig.run(1000);
  assert.equal(rig.runs().length, 2);
  assert(Math.abs(rig.painted.at(-1)!.frame - 7600) < 10);
  assert.equal(rig.plays.length, 1);
});

test("a page that was frozen does not blame its edge", () => {
  const rig = playing();
  rig.freeze(2000);
  rig.viewing.tick();
  rig.run(3000);
  assert.equal(rig.plays.length, 1);
  assert.deepEqual(rig.starts(), [1010]);
});

for (const seconds of [2, 8, 600]) {
  test(`a device that slept for ${seconds} s does not skip what it had buffered`, () => {
    const rig = playing(0, 60_000);
    rig.viewing.seek(0);
    rig.run(1000);
    rig.a.state = "frozen";
    rig.freeze(seconds * 1000);
    rig.run(3000);
    assert.deepEqual(rig.starts(), [0, 0]);
    assert(rig.viewing.position < 110);
  });
}

test("a first message that was late does not delay the start twice", () => {
  const playhead = new Playhead(new Path(0));
  playhead.run(100, 0);
  playhead.advance(1000, 5);
  assert(!playhead.advance(1040, 5));
  playhead.noteArrival(1040, 5, 40);
  assert(playhead.advance(1040, 10));
  assert.equal(playhead.position, 1);
});

for (const seconds of [10, 600]) {
  test(`a slow decoder skips no frame, with a buffer of ${seconds} s`, () => {
    const rig = new Rig(1010, { limits: { seconds, bytes: 1e9 } });
    rig.run(3000);
    rig.decodeTime = 80;
    for (let step = 0; step < 600; step++) {
      rig.run(100);
      assert(rig.viewing.position - rig.painted.at(-1)!.frame < 20, "the sound has run ahead");
    }
    assert.deepEqual(rig.starts(), [1010]);
    assert(rig.painted.length > 600);
  });
}

for (const action of ["pause", "stop"] as const) {
  test(`a slow decoder shows nothing after a ${action}, which saves the next frame`, () => {
    const rig = playing();
    rig.decodeTime = 80;
    rig.run(4000);
    rig.viewing[action]();
    const last = rig.painted.at(-1)!;
    rig.run(5000);
    assert.deepEqual([rig.painted.at(-1), rig.stored], [last, last.frame + 1]);
    if (action === "stop") return;
    rig.viewing.resume();
    rig.run(2000);
    assert.deepEqual(rig.starts(), [1010]);
    assert(rig.painted.at(-1)!.frame > last.frame + 10);
  });
}

test("a pause that a busy page handles late shows nothing that fell due meanwhile", () => {
  const rig = playing(0, 60_000);
  rig.viewing.seek(0);
  rig.run(1000);
  const last = rig.painted.at(-1)!;
  rig.freeze(1000);
  rig.viewing.tick();
  rig.viewing.pause();
  rig.run(1000);
  assert.deepEqual([rig.painted.at(-1), rig.stored], [last, last.frame + 1]);
});

test("a tab that is hidden while its decoder is behind plays on", () => {
  const rig = playing();
  rig.decodeTime = Infinity;
  rig.run(2000);
  const { position } = rig.viewing;
  rig.run(10_000, { visible: false });
  assert(rig.viewing.position > position + 200);
});

test("a decoder that catches up after a glance at another tab does not hold the sound", () => {
  const rig = playing();
  rig.run(3000, { visible: false });
  rig.decodeTime = 10;
  rig.run(3000);
  assert.deepEqual([rig.starts(), rig.viewing.playhead.stalls], [[1010], 0]);
});

for (const busy of [0, 100, 300, 1000]) {
  test(`a listener pauses at its very frame, after the page was busy for ${busy} ms`, () => {
    const rig = playing(0, 60_000);
    rig.viewing.seek(0);
    rig.run(1000);
    const wanted = rig.painted.at(-1)!.frame + 2;
    rig.onPainted = (frame) => frame === wanted && rig.viewing.pause();
    rig.freeze(busy);
    rig.run(1000);
    assert.deepEqual([rig.painted.at(-1)!.frame, rig.stored], [wanted, wanted + 1]);
    rig.viewing.resume();
    rig.run(1000);
    assert.deepEqual(rig.starts(), [0, 0]);
  });
}

test("a hidden display that is refreshed once a second holds nothing up", () => {
  const rig = playing();
  const { position } = rig.viewing;
  rig.viewing.place.setWatched(false);
  rig.decodeTime = 1;
  for (let second = 0; second < 8; second++) {
    rig.run(995, { visible: false });
    rig.run(5);
  }
  assert(rig.viewing.position > position + 190);
});

test("a pause just after the tab was hidden keeps what has been heard", () => {
  const rig = playing();
  rig.viewing.place.setWatched(false);
  rig.run(1200, { visible: false });
  const { position } = rig.viewing;
  rig.viewing.pause();
  rig.run(1000, { visible: false });
  assert.equal(rig.stored, position);
});

test("a screen whose buffer is full keeps up with a fast stream, and stays on it", () => {
  const rig = new Rig(0, { limits: { seconds: 20, bytes: 1e9 } });
  Object.assign(rig.a, { shared: true, steering: 1.04 });
  rig.run(2000);
  rig.viewing.pause();
  rig.run(14_000);
  rig.viewing.resume();
  rig.run(200_000);
  assert.equal(rig.plays.length, 1);
  assert.deepEqual(rig.starts(), [0]);
});
