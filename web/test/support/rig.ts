// A viewing in virtual time, against edges that follow docs/protocol.md unless a test says not to.

import assert from "node:assert/strict";
import type { Environment, Socket, SocketEvents } from "../../player/core/environment.js";
import { type BufferLimits, DEFAULT_LIMITS } from "../../player/core/frame-buffer.js";
import type { EdgeMessage, PlayerMessage, RefusalReason } from "../../player/core/protocol.js";
import { Routes } from "../../player/core/routes.js";
import { type Trouble, Viewing } from "../../player/core/viewing.js";
import { Painter } from "../../player/media/painter.js";

export const LECTURE = { id: 7, frames: 90_000, key_interval: 25 };
export const PAYLOAD_BYTES = 100;
const STEP_MS = 5;
const ONE_WAY_MS = 10;
const OPENING_MS = 20;

type PlayMessage = Extract<PlayerMessage, { type: "play" }>;

/** Each payload starts with its frame's number. */
export function encodeFrames(
  kind: number,
  first: number,
  count: number,
  period: number,
  shared = false,
): ArrayBuffer {
  const view = new DataView(new ArrayBuffer(20 + count * (4 + PAYLOAD_BYTES)));
  view.setUint8(0, kind);
  view.setUint8(1, Number(shared));
  view.setUint16(2, count, true);
  view.setUint32(4, first, true);
  view.setBigUint64(8, 2n ** 53n - 1n, true);
  view.setUint32(16, period * 1000, true);
  for (let index = 0; index < count; index++) {
    view.setUint32(20 + index * (4 + PAYLOAD_BYTES), PAYLOAD_BYTES, true);
    view.setUint32(24 + index * (4 + PAYLOAD_BYTES), first + index, true);
  }
  return view.buffer;
}

export class Edge {
  /** "dead" refuses connections, "frozen" says nothing, and "deaf" speaks without hearing. */
  state: "well" | "dead" | "frozen" | "deaf" = "well";
  refusal?: RefusalReason;
  saveFailure?: "no_quorum" | "superseded";
  shared = true;
  /** The stream's rate as a share of nominal. */
  steering = 1;
  /** By how much it misses the time that a handover asks for. */
  lateness = 0;

  constructor(readonly name: string) {}
}

export class Connection implements Socket {
  open = true;
  /** Absent while no frames flow. */
  next?: number;
  private before = LECTURE.frames;
  private leadIn = false;
  private speed = 100;
  private dueAt = 0;
  private spokeAt = 0;

  constructor(
    private readonly rig: Rig,
    readonly edge: Edge,
    private readonly events: SocketEvents,
  ) {}

  send(text: string): void {
    assert(this.open, "sent on a closed connection");
    const message = JSON.parse(text) as PlayerMessage;
    this.rig.sent.push({ ...message, edge: this.edge.name, at: this.rig.now() });
    this.rig.later(() => this.edge.state === "well" && this.answer(message));
  }

  close(): void {
    this.open = false;
  }

  say(message: EdgeMessage | ArrayBuffer): void {
    this.spokeAt = this.rig.now();
    const data = message instanceof ArrayBuffer ? message : JSON.stringify(message);
    this.rig.later(() => this.open && this.events.received(data));
  }

  /** Sends from `frame` on, three frames a message. */
  flow(frame: number, dueIn = 0): void {
    this.next = frame;
    this.before = LECTURE.frames;
    this.dueAt = this.rig.now() + dueIn;
  }

  step(): void {
    if (!this.open || this.edge.state === "frozen") return;
    if (this.edge.state === "dead") {
      this.open = false;
      return this.events.closed();
    }
    const now = this.rig.now();
    if (this.next !== undefined && this.next < this.before && now >= this.dueAt) {
      const missed = this.leadIn ? this.next % LECTURE.key_interval : 0;
      if (missed > 0) this.say(encodeFrames(2, this.next - missed, missed, 40));
      this.leadIn = false;
      const count = Math.min(3, this.before - this.next);
      const period = 4000 / this.speed / this.edge.steering;
      this.say(encodeFrames(1, this.next, count, period, this.edge.shared));
      this.next += count;
      this.dueAt += count * period;
    }
    if (now > this.spokeAt + 400) this.say({ type: "beat" });
  }

  private answer(message: PlayerMessage): void {
    if (message.type === "play") this.answerPlay(message);
    if (message.type === "halt") this.before = message.before ?? 0;
    if (message.type !== "save") return;
    const { sequence, position } = message;
    const reason = this.edge.saveFailure;
    if (reason) return this.say({ type: "unsaved", sequence, reason });
    this.rig.stored = position;
    this.say({ type: "saved", sequence, position, epoch: 3 });
  }

  private answerPlay(play: PlayMessage): void {
    const { request, frame = this.rig.stored ?? 0 } = play;
    const reason = this.edge.refusal;
    if (reason) return this.say({ type: "refused", request, reason, retry_ms: 400 });
    const due_in_ms = play.due_in_ms && play.due_in_ms + this.edge.lateness;
    this.say({ type: "admitted", request, frame, frames: LECTURE.frames, viewing: 42, due_in_ms });
    if (play.save) this.answer({ type: "save", ...play.save });
    if (play.feed === false) return;
    this.speed = play.speed;
    const jump = (play.reason === "start" || play.reason === "seek") && !play.patience_ms;
    // The worst that a patient request can get: nobody's stream passes.
    this.flow(frame, due_in_ms ?? play.patience_ms ?? OPENING_MS);
    this.leadIn = jump;
  }
}

export class Rig implements Environment {
  readonly a = new Edge("a");
  readonly b = new Edge("b");
  readonly viewing: Viewing;
  readonly sent: (PlayerMessage & { edge: string; at: number })[] = [];
  readonly painted: { frame: number; at: number }[] = [];
  readonly troubles: Trouble[] = [];
  /** The position in the store. */
  stored?: number;
  private connections: Connection[] = [];
  private readonly pending: { at: number; run: () => unknown }[] = [];
  private time = 1000;
  private seed = 1;
  private readonly painter = new Painter(
    {
      prepare() {},
      close() {},
      // As a decoder would, it needs everything since the key frame.
      paint(buffer, frame) {
        const payload = buffer.at(frame);
        if (!payload || !buffer.at(buffer.keyBefore(frame))) return false;
        assert.equal(new DataView(payload.buffer, payload.byteOffset).getUint32(0, true), frame);
        return true;
      },
    },
    (frame) => this.painted.push({ frame, at: this.time }),
  );

  constructor(frame: number | undefined, limits: BufferLimits = DEFAULT_LIMITS) {
    const route = { speed: 100, frames: LECTURE.frames, bands: [{ start: 0, edges: ["a", "b"] }] };
    this.viewing = new Viewing(this, new Routes(this, route, ONE_WAY_MS), {
      lecture: LECTURE,
      frame,
      near: 0,
      speed: 100,
      limits,
      onTrouble: (trouble) => this.troubles.push(trouble),
    });
  }

  get openConnections(): Connection[] {
    return (this.connections = this.connections.filter(({ open }) => open));
  }

  get plays(): (PlayMessage & { edge: string; at: number })[] {
    return this.sent.filter((message) => message.type === "play");
  }

  now(): number {
    return this.time;
  }

  random(): number {
    this.seed = (this.seed * 48_271) % 2_147_483_647;
    return this.seed / 2_147_483_647;
  }

  dial(name: string, first: PlayerMessage, events: SocketEvents): Socket {
    const connection = new Connection(this, name === "a" ? this.a : this.b, events);
    this.connections.push(connection);
    connection.send(JSON.stringify(first));
    return connection;
  }

  later(run: () => unknown): void {
    this.pending.push({ at: this.time + ONE_WAY_MS, run });
  }

  /** `tickEvery` is how often the page gets a timer. Socket events always tick. */
  run(duration: number, { tickEvery = STEP_MS, visible = true } = {}): void {
    for (const end = this.time + duration; this.time < end; this.time += STEP_MS) {
      while ((this.pending[0]?.at ?? Infinity) <= this.time) {
        this.pending.shift()?.run();
        this.viewing.tick();
      }
      for (const connection of this.openConnections) connection.step();
      if (this.time % tickEvery === 0) this.viewing.tick();
      if (visible) this.painter.refresh(this.viewing);
    }
  }

  /** Time passes with nothing run, as in a page that is frozen. */
  freeze(duration: number): void {
    this.time += duration;
  }

  /** The frames painted so far, as [first, last] for each unbroken run. */
  runs(): [number, number][] {
    const runs: [number, number][] = [];
    for (const { frame } of this.painted) {
      const run = runs.at(-1);
      if (run?.[1] === frame - 1) run[1] = frame;
      else runs.push([frame, frame]);
    }
    return runs;
  }

  starts(): number[] {
    return this.runs().map(([first]) => first);
  }

  longestGap(): number {
    return this.painted.reduce(
      (most, { at }, index) => Math.max(most, at - (this.painted[index - 1]?.at ?? at)),
      0,
    );
  }
}
