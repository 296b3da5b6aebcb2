// The choice of rendition, on a model link whose speed the tests set.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import type { Environment, Socket, SocketEvents } from "../player/core/environment.js";
import { DEFAULT_LIMITS } from "../player/core/frame-buffer.js";
import { Ladder } from "../player/core/ladder.js";
import { type EdgeMessage, type PlayerMessage, renditionOf } from "../player/core/protocol.js";
import { Routes } from "../player/core/routes.js";
import { Stills } from "../player/core/stills.js";
import { SILENCE_MS } from "../player/core/timing.js";
import { Viewing } from "../player/core/viewing.js";
import { Painter } from "../player/media/painter.js";
import { routeTo } from "./support/network.js";

const KEY_INTERVAL = 50;
const ONE_WAY_MS = 20;
const RESEND_MS = 200 + 2 * ONE_WAY_MS;
const [STANDARD, SMALL, MIDDLE, SHARP] = [0, 1, 2, 3];
const RENDITIONS = [
  [SMALL, 480, 250],
  [MIDDLE, 854, 550],
  [STANDARD, 1280, 1100],
  [SHARP, 1920, 2400],
].map(([id, width, rate]) => ({
  ...{ id: id!, codec: "", width: width!, height: 0 },
  ...{ mean_kbit_s: rate!, peak_kbit_s: rate! },
}));
const LECTURE = { id: 7, frames: 90_000, key_interval: KEY_INTERVAL, renditions: RENDITIONS };

/** One frame. A key frame has a third of its interval's bytes. */
function encode(kind: number, frame: number, rendition: number, stamp: number): ArrayBuffer {
  const interval = 250 * RENDITIONS.find(({ id }) => id === rendition)!.mean_kbit_s;
  const bytes = Math.round(frame % KEY_INTERVAL === 0 ? interval / 3 : interval / 73);
  const view = new DataView(new ArrayBuffer(32 + bytes));
  view.setUint8(0, kind);
  view.setUint8(1, 2 + (rendition << 4));
  view.setUint16(2, 1, true);
  view.setUint32(4, frame, true);
  view.setUint32(16, 40_000, true);
  view.setBigUint64(20, BigInt(stamp), true);
  view.setUint32(28, bytes, true);
  return view.buffer;
}

/** One edge behind one link. */
class Rig implements Environment {
  /** Absent until the first play. */
  viewing!: Viewing;
  readonly shown: { frame: number; at: number; rendition: number }[] = [];
  switches = 0;
  /** The edge's own link is full, and it refuses any other rendition. */
  booked?: number;
  /** How many more times the link may fall silent for as long as a dead edge does. */
  doubtsAllowed = 0;
  /** Switches that came straight after the player's holds. */
  braked = 0;
  /** What would wait longer than this is lost, and TCP sends it again. */
  queueMs = Infinity;
  /** A second edge answers too. The first then sends no more than the link's queue has taken. */
  private hasRival = false;
  private readonly routes = new Routes(this, routeTo("a"), 2 * ONE_WAY_MS);
  private readonly ladder = new Ladder(RENDITIONS, KEY_INTERVAL, this.routes.path);
  private lastHeard?: PlayerMessage;
  private time = 0;
  private heardAt = 0;
  private linkFreeAt = 0;
  private events?: SocketEvents;
  private stream?: { next: number; dueAt: number; rendition: number; leadIn: boolean };
  private readonly down: { at: number; data: string | ArrayBuffer; to?: SocketEvents }[] = [];
  private readonly up: { at: number; message: PlayerMessage }[] = [];
  private readonly painter = new Painter(
    {
      prepare() {},
      close() {},
      paint: (buffer, frame) => {
        const [payload, key] = [buffer.at(frame), buffer.at(buffer.keyBefore(frame))];
        if (!payload || !key) return false;
        assert.equal(renditionOf(payload), renditionOf(key), "a decoder could not mix these");
        this.shown.push({ frame, at: this.time, rendition: renditionOf(payload) });
        return true;
      },
    },
    () => undefined,
  );

  constructor(
    public kbit_s: number,
    shownWidth = 1280,
    { plays = true } = {},
  ) {
    this.ladder.shownWidth = shownWidth;
    if (plays) this.play(1010);
  }

  addRival(): void {
    this.hasRival = true;
    this.routes.learn(routeTo("a", "b"));
  }

  play(frame: number): void {
    this.viewing = new Viewing(this, this.routes, {
      ...{ lecture: LECTURE, frame, near: 0, speed: 100, limits: DEFAULT_LIMITS },
      ladder: this.ladder,
      device: { lastSequence: 0 },
      onTrouble() {},
    });
  }

  /** Their connections share the link. As in a browser, a close takes nothing out of its queue. */
  stills(): Stills {
    const dial = (_edge: string, first: PlayerMessage, events: SocketEvents): Socket => {
      assert(first.type === "play");
      const [{ request, rendition = STANDARD }, frame] = [first, first.frame!];
      const to = { ...events };
      this.send({ type: "admitted", request, frame, frames: 90_000, viewing: 1, stamp: 0 }, to);
      this.sendLeadIn(frame, rendition, to);
      this.send(encode(1, frame, rendition, this.time), to);
      return { send() {}, close: () => void (to.received = () => undefined) };
    };
    const apart = { now: () => this.now(), random: () => this.random(), dial };
    return new Stills(apart, this.routes, this.ladder, LECTURE, assert.fail);
  }

  /** The milliseconds from now until the screen shows this frame. */
  timeToShow(frame: number): number {
    const began = this.time;
    this.run(5);
    return this.shown.find((each) => each.frame === frame && each.at >= began)!.at - began;
  }

  get rendition(): number {
    return this.shown.at(-1)!.rendition;
  }

  now(): number {
    return this.time;
  }

  random(): number {
    return 0.5;
  }

  dial(_edge: string, first: PlayerMessage, events: SocketEvents): Socket {
    if (this.hasRival) {
      this.linkFreeAt = Math.min(this.linkFreeAt, this.time + 250);
      this.down.length = this.up.length = 0;
      this.events = this.stream = undefined;
    }
    const mayDoubt = (): boolean =>
      this.time >= this.heardAt + SILENCE_MS && this.doubtsAllowed-- > 0;
    assert(!this.events || mayDoubt(), "a slow link was taken for a dead edge");
    // A rival shares the link, so the present edge speaks first.
    if (this.events) return { send() {}, close() {} };
    this.events = events;
    const send = (text: string): void => {
      const message = JSON.parse(text) as PlayerMessage;
      if (this.events === events) this.up.push({ at: this.time + ONE_WAY_MS, message });
    };
    send(JSON.stringify(first));
    return { send, close() {} };
  }

  run(seconds: number): void {
    for (const end = this.time + 1000 * seconds; this.time < end; this.time += 2) {
      while (this.up[0] && this.up[0].at <= this.time) this.answer(this.up.shift()!.message);
      if (this.time > this.linkFreeAt + 300) this.send({ type: "beat" });
      const { stream } = this;
      if (stream && stream.dueAt <= this.time) {
        if (stream.leadIn) this.sendLeadIn(stream.next, stream.rendition);
        stream.leadIn = false;
        this.send(encode(1, stream.next++, stream.rendition, stream.dueAt));
        stream.dueAt += 40;
      }
      while (this.down[0] && this.down[0].at <= this.time) {
        this.heardAt = this.time;
        const { data, to = this.events! } = this.down.shift()!;
        to.received(data);
      }
      if (!this.viewing) continue;
      this.viewing.tick();
      this.painter.refresh(this.viewing);
    }
  }

  /** The link carries nothing for so many milliseconds. */
  hold(duration: number): void {
    this.linkFreeAt = this.time + duration;
  }

  /** The time for which pictures stood for over 150 ms. It fails if a frame was skipped. */
  frozen(): number {
    return this.shown.slice(1).reduce((sum, { frame, at }, before) => {
      assert.equal(frame, this.shown[before]!.frame + 1);
      const gap = at - this.shown[before]!.at;
      return gap > 150 ? sum + gap : sum;
    }, 0);
  }

  private send(message: EdgeMessage | ArrayBuffer, to?: SocketEvents): void {
    const data = message instanceof ArrayBuffer ? message : JSON.stringify(message);
    const bytes = typeof data === "string" ? data.length : data.byteLength;
    this.linkFreeAt = Math.max(this.linkFreeAt, this.time) + (8 * bytes) / this.kbit_s;
    const resent = this.linkFreeAt - this.time > this.queueMs ? RESEND_MS : 0;
    this.down.push({ at: this.linkFreeAt + ONE_WAY_MS + resent, data, to });
  }

  private sendLeadIn(frame: number, rendition: number, to?: SocketEvents): void {
    for (let lead = frame - (frame % KEY_INTERVAL); lead < frame; lead++)
      this.send(encode(2, lead, rendition, this.time), to);
  }

  private answer(message: PlayerMessage): void {
    const held = this.lastHeard?.type === "late" && this.lastHeard.hold !== undefined;
    this.lastHeard = message;
    if (message.type === "halt") this.stream = undefined;
    if (message.type === "save") this.send({ ...message, type: "saved" });
    if (message.type !== "play") return;
    const { request, rendition = STANDARD, switching } = message;
    if (rendition !== (this.booked ?? rendition))
      return this.send({
        type: "refused",
        request,
        reason: "edge_full",
        retry_ms: 5000,
        short_of: "link",
      });
    const frame = (switching && this.stream?.next) || message.frame!;
    if (switching) this.switches++;
    if (switching && held) this.braked++;
    this.send({ type: "admitted", request, frame, frames: 90_000, viewing: 1, stamp: this.time });
    if (message.save) this.send({ ...message.save, type: "saved" });
    const { patience_ms = 0 } = message;
    this.stream = { next: frame, dueAt: this.time + patience_ms, rendition, leadIn: !patience_ms };
  }
}

for (const [kbit_s, expected] of [
  [400, SMALL],
  [1000, MIDDLE],
  [3000, STANDARD],
  [100_000, STANDARD],
] as const) {
  test(`a link of ${kbit_s} kbit/s starts small, and settles on what it can carry`, () => {
    const rig = new Rig(kbit_s);
    rig.run(120);
    assert.equal(rig.shown[0]!.rendition, SMALL);
    assert.equal(rig.rendition, expected);
    assert(rig.switches <= 2, `${rig.switches} switches`);
    assert(rig.frozen() < (kbit_s < 1000 ? 500 : 1), `frozen for ${rig.frozen()} ms`);
  });
}

test("a step up that overflows a slow link's queue waits until the cushion covers the loss", () => {
  for (let frame = 1000; frame < 1000 + KEY_INTERVAL; frame += 5) {
    const rig = new Rig(1000, 1280, { plays: false });
    // It holds the larger key frame, but not the frames that a step sends with it.
    rig.queueMs = 400;
    rig.play(frame);
    rig.run(40);
    assert.equal(rig.rendition, MIDDLE);
    assert.equal(rig.frozen(), 0, `from frame ${frame}`);
  }
});

for (const kbit_s of [1000, 1500, 3000]) {
  test(`so does one on ${kbit_s} kbit/s whose key frame alone overflows the queue`, () => {
    for (let frame = 1000; frame < 1000 + KEY_INTERVAL; frame += 10) {
      const rig = new Rig(kbit_s, 1280, { plays: false });
      rig.queueMs = 250;
      rig.play(frame);
      rig.run(20);
      assert(rig.shown.some(({ rendition }) => rendition !== SMALL));
      assert.equal(rig.frozen(), 0, `from frame ${frame}`);
    }
  });
}

test("the history goes before a switch, as the new stream has none", () => {
  const rig = new Rig(100_000);
  rig.run(4);
  assert(rig.switches > 0);
  assert.equal(rig.braked, rig.switches);
});

test("a fast link has its rendition within 4 s, and a seek then begins in it", () => {
  const rig = new Rig(100_000);
  rig.run(4);
  assert.equal(rig.rendition, STANDARD);
  rig.run(12);
  const seen = rig.shown.length;
  rig.viewing.seek(5000);
  rig.run(1);
  assert.deepEqual(rig.shown[seen], { ...rig.shown[seen], frame: 5000, rendition: STANDARD });
});

test("a clean 5 Mbit/s link has its rendition within 5 s, with no freeze", () => {
  const rig = new Rig(5000);
  rig.run(5);
  assert.equal(rig.rendition, STANDARD);
  rig.run(20);
  assert.equal(rig.frozen(), 0);
});

test("a stall at the start of each of two runs does not shrink the picture", () => {
  const rig = new Rig(100_000);
  rig.run(12);
  for (const frame of [5000, 9000]) {
    rig.viewing.seek(frame);
    rig.run(1);
    rig.hold(600);
    rig.run(2);
  }
  assert.equal(rig.viewing.playhead.stalls, 2);
  assert.equal(rig.rendition, STANDARD);
});

/** Ever longer holds until two have outlasted the cushion, from so many seconds into a key interval. */
function stallTwice(kbit_s: number, phase: number): Rig {
  const rig = new Rig(kbit_s);
  rig.run(12 + phase);
  assert.equal(rig.rendition, STANDARD);
  rig.doubtsAllowed = Infinity;
  for (let holds = 0; rig.viewing.playhead.stalls < 2; holds++) {
    assert(holds < 4, "the screen did not stall");
    rig.hold(600 + 700 * holds);
    rig.run(3);
  }
  return rig;
}

test("two stalls do not shrink the picture on a link that is many times fast enough", () => {
  for (let phase = 0; phase < 2; phase += 0.25) {
    const rig = stallTwice(30_000, phase);
    rig.run(4);
    assert(
      rig.shown.slice(-200).every(({ rendition }) => rendition === STANDARD),
      `at ${phase} s`,
    );
  }
});

test("they do on one with little to spare", () => {
  const rig = stallTwice(3000, 0);
  rig.run(4);
  assert(rig.shown.slice(-200).some(({ rendition }) => rendition === SMALL));
});

test("the size on the screen decides between the large renditions", () => {
  for (const [width, expected] of [
    [400, SMALL],
    [1170, STANDARD],
    [2560, SHARP],
  ] as const) {
    const rig = new Rig(100_000, width);
    rig.run(20);
    assert.equal(rig.rendition, expected);
  }
});

test("a link that slows down gets a smaller rendition with no skip, and the old one back later", () => {
  const rig = new Rig(5000);
  rig.run(60);
  assert.equal(rig.rendition, STANDARD);
  rig.kbit_s = 800;
  // The next key frame is 916 ms of silence, on a link that has never been late.
  rig.doubtsAllowed = 1;
  rig.run(60);
  assert.equal(rig.rendition, MIDDLE);
  assert(rig.frozen() < 2500, `frozen for ${rig.frozen()} ms`);
  rig.kbit_s = 5000;
  rig.run(20);
  assert.equal(rig.rendition, STANDARD);
});

for (const kbit_s of [350, 500]) {
  test(`one that falls to ${kbit_s} kbit/s does not wait behind the larger frames`, () => {
    for (let phase = 0; phase < 2; phase += 0.5) {
      const rig = new Rig(5000);
      rig.run(15 + phase);
      rig.addRival();
      rig.kbit_s = kbit_s;
      rig.run(40);
      assert.equal(rig.rendition, SMALL);
      assert(rig.frozen() < 10_000, `frozen for ${rig.frozen()} ms`);
    }
  });
}

test("a paused seek shows the sharpest picture that the screen can use", () => {
  const rig = new Rig(8000, 2560);
  rig.run(3.5);
  assert.notEqual(rig.rendition, SHARP);
  rig.viewing.pause();
  rig.viewing.seek(5000);
  rig.run(5);
  assert.deepEqual(rig.shown.at(-1), { ...rig.shown.at(-1), frame: 5000, rendition: SHARP });
});

/** How long Play takes on 3 Mbit/s, so many seconds after a paused seek to the end of a key interval. */
function playAfterSeek(gap: number): number {
  const rig = new Rig(3000);
  rig.run(20);
  rig.viewing.pause();
  rig.run(3);
  rig.viewing.seek(5045);
  rig.viewing.tick();
  rig.run(gap);
  rig.viewing.resume();
  return rig.timeToShow(5045);
}

function assertOnTime(wait: number): void {
  assert(wait <= 500, `the first frame took ${wait} ms`);
}

test("a play straight after a paused seek does not wait for the sharp picture", () => {
  assertOnTime(playAfterSeek(0));
});

describe("KnownBug", () => {
  // The right frame does come, once the link has carried what was ahead of it.
  const assertLate = (wait: number): void => {
    assert(wait < 1500, `it took ${wait} ms`);
    assert.throws(() => assertOnTime(wait), /frame took/);
  };

  test("a play waits behind a paused seek's picture that is on its way", () => {
    assertLate(playAfterSeek(0.06));
  });

  test("the first play waits behind the cancelled picture of a scrub", () => {
    const start = (scrubs: boolean): number => {
      const rig = new Rig(3000, 1280, { plays: false });
      const stills = rig.stills();
      rig.doubtsAllowed = Infinity;
      if (scrubs) stills.follow(5045, undefined, true);
      rig.run(0.2);
      stills.clear();
      rig.play(5045);
      return rig.timeToShow(5045);
    };
    assertOnTime(start(false));
    assertLate(start(true));
  });

  test("the last seek of a held key waits behind the lead-ins of the others", () => {
    const seek = (repeats: number): number => {
      const rig = new Rig(3000);
      rig.run(20);
      rig.doubtsAllowed = Infinity;
      for (let left = repeats; left > 0; left--) {
        rig.viewing.seek(5045 - 125 * left);
        rig.run(0.034);
      }
      rig.viewing.seek(5045);
      return rig.timeToShow(5045);
    };
    assertOnTime(seek(0));
    assertLate(seek(9));
  });
});

test("a resume on a full edge does not insist on a larger picture", () => {
  const rig = new Rig(100_000);
  rig.booked = SMALL;
  rig.run(10);
  for (let pauses = 0; pauses < 5; pauses++) {
    rig.viewing.pause();
    rig.run(1);
    rig.viewing.resume();
    assert(rig.timeToShow(rig.viewing.position + 1) < 500);
  }
});
