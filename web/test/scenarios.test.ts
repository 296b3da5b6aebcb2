// tests/scenarios/README.md describes the files. The C++ player passes the same ones.

import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";
import { runInNewContext } from "node:vm";
import type { Environment, Socket, SocketEvents } from "../player/core/environment.js";
import { DEFAULT_LIMITS } from "../player/core/frame-buffer.js";
import type { EdgeMessage, PlayerMessage, RefusalReason, Save } from "../player/core/protocol.js";
import { Routes } from "../player/core/routes.js";
import * as timing from "../player/core/timing.js";
import { Viewing } from "../player/core/viewing.js";
import { encodeFrames, LECTURE, routeTo } from "./support/network.js";

const FOLDER = "../tests/scenarios";

class ScriptedEdge {
  plays: Extract<PlayerMessage, { type: "play" }>[] = [];
  playsSeen = 0;
  /** What it has heard of late frames and of hurry. */
  reported: number[] = [];
  hurry = 0;
  handshakes = 0;
  beats = 0;
  queue = 0;
  losses = 0;
  told = new Map<number, number>();
  /** As of the last play. */
  holds = new Map<number, number>();
  saved?: Save;
  saves = 0;
  stores = 0;
  /** Present while it lacks a quorum: the further fields of its answers. */
  outage?: object;
  next = 0;
  /** When the next frame is due to leave. Absent until a run's first has. */
  dueAt?: number;
  shared = false;
  hears = true;
  rejects = false;
  connection?: { open: boolean; events: SocketEvents };
}

class Stage implements Environment {
  private readonly edges = { a: new ScriptedEdge(), b: new ScriptedEdge(), c: new ScriptedEdge() };
  private readonly pending: (() => void)[] = [];
  private readonly shown: { frame: number; at: number }[] = [];
  private viewing?: Viewing;
  private time = 1000;
  private marked = 0;
  private route = ["a", "b"];
  private frozen: string[] = [];
  private readonly dials: { open: boolean }[] = [];

  get dialsInTurn(): boolean {
    return this.frozen.some((edge) => edge.includes("/"));
  }

  now(): number {
    return this.time;
  }

  random(): number {
    return 0.5;
  }

  dial(name: string, first: PlayerMessage, events: SocketEvents): Socket {
    const edge = this.edges[name as "a"];
    const connection = { open: true, events };
    this.dials.push(connection);
    if (!(name in this.edges) || edge.rejects || this.frozen.includes(name)) {
      if (!this.frozen.includes(name)) this.pending.push(() => events.closed());
      return { send: () => assert.fail("it is not open"), close: () => (connection.open = false) };
    }
    edge.connection = connection;
    edge.handshakes++;
    this.pending.push(() => events.opened());
    this.hear(edge, first);
    return {
      send: (text) => this.hear(edge, JSON.parse(text) as PlayerMessage),
      close: () => (connection.open = false),
    };
  }

  perform(line: string): void {
    const [word = "", ...rest] = line.split(" ");
    const value = Number(rest[0]);
    if (word === "a" || word === "b" || word === "c") return this.direct(this.edges[word], rest);
    if (word === "play") this.play(value);
    else if (word === "continue") this.play(undefined);
    else if (word === "seek") this.viewing!.seek(value);
    else if (word === "speed") this.viewing!.setSpeed(value);
    else if (word === "pause" || word === "resume" || word === "stop") this.viewing![word]();
    else if (word === "wait") this.wait(value);
    else if (word === "route") this.route = rest;
    else if (word === "frozen") this.frozen = rest;
    else if (word === "dials")
      assert.deepEqual(
        [this.dials.length, this.dials.filter(({ open }) => open).length],
        rest.map(Number),
      );
    else if (word === "mark") this.marked = this.shown.length;
    else if (word === "smooth") this.assertSmooth();
    else if (word === "stands") assert.equal(this.shown.at(-1)!.frame, value);
    else if (word === "stands-before") assert.ok(this.shown.at(-1)!.frame < value);
    else if (word === "runs") assert.deepEqual(this.runStarts(), rest.map(Number));
    else assert.fail("an unknown line");
  }

  private direct(edge: ScriptedEdge, [verb, first, ...rest]: string[]): void {
    const { request = 0, frame = edge.stores, due_in_ms, save } = edge.plays.at(-1) ?? {};
    switch (verb) {
      case "asked":
        return this.expectPlay(edge, Number(first), JSON.parse(rest.join(" ")) as object);
      case "unasked":
        return assert.equal(edge.plays.length, edge.playsSeen);
      case "admits":
        edge.next = frame;
        edge.dueAt = undefined;
        return this.say(edge, {
          ...admission(request, frame, this.time - edge.queue),
          due_in_ms,
          standby: first === "standby",
        } as EdgeMessage);
      case "refuses": {
        const reason = first as RefusalReason;
        const [retry_ms, everywhere] = [Number(rest[0] ?? 1000), rest[1] === "everywhere"];
        const also_try = everywhere ? undefined : rest[1];
        const refusal = { request, reason, retry_ms, everywhere, also_try };
        return this.say(edge, { type: "refused", short_of: "slots", ...refusal });
      }
      case "idles":
        for (let left = Number(first); left > 0; left -= 1000) {
          this.say(edge, { type: "beat" });
          this.wait(1000);
        }
        return;
      case "dialled":
        return assert.equal(edge.handshakes, Number(first));
      case "heard-beats":
        return assert.equal(edge.beats, Number(first));
      case "streams":
      case "sends":
        for (let left = Number(first), period = Number(rest[0] ?? 40); left > 0; left--) {
          const stamp = Math.min(edge.dueAt ?? this.time, this.time);
          edge.dueAt = stamp + period;
          this.say(edge, encodeFrames(1, edge.next++, 1, period, stamp - edge.queue, edge.shared));
          if (verb === "streams") this.wait(period);
        }
        return;
      case "queues":
        return void (edge.queue = Number(first));
      case "batches":
        this.say(edge, encodeFrames(1, edge.next, Number(first), 40, this.time));
        return void (edge.next += Number(first));
      case "holds":
        return assert(Math.abs((edge.holds.get(Number(first)) ?? 0) - Number(rest[0])) <= 20);
      case "heard-losses":
        return assert.equal(edge.losses, Number(first));
      case "leads":
        return this.say(edge, encodeFrames(2, Number(first), 1, 40, this.time));
      case "says":
        return this.say(edge, JSON.parse([first, ...rest].join(" ")) as EdgeMessage);
      case "rejects":
      case "closes":
        edge.rejects = verb === "rejects";
        edge.connection!.open = false;
        return edge.connection!.events.closed();
      case "shares":
        return void (edge.shared = true);
      case "heard-late":
        return assert.deepEqual(edge.reported, [first ?? [], ...rest].flat().map(Number));
      case "saved":
        return assert.equal(edge.saved?.position, Number(first));
      case "told":
        return assertFields(edge.saved!, JSON.parse([first, ...rest].join(" ")) as object);
      case "dated":
      case "undated":
        return assert.equal(edge.saved?.paused_ms !== undefined, verb === "dated");
      case "hurried":
      case "unhurried":
        return assert.equal(edge.hurry > 0, verb === "hurried");
      case "stores":
        return void (edge.stores = Number(first));
      case "lacks-quorum":
        return void (edge.outage = JSON.parse([first ?? "{}", ...rest].join(" ")) as object);
      case "has-quorum":
        edge.hears = true;
        return void (edge.outage = undefined);
      case "rewinds":
        edge.next = Number(first);
        return this.say(edge, { type: "rewound", frame: edge.next });
      case "answers":
        return this.answer(edge, save!);
      case "heard-saves":
        return assert.equal(edge.saves, Number(first));
      case "deafens":
        return void (edge.hears = false);
      case "connected":
      case "disconnected":
        return assert.equal(edge.connection!.open, verb === "connected");
      default:
        assert.fail("an unknown line");
    }
  }

  private play(frame: number | undefined): void {
    this.viewing = new Viewing(
      this,
      new Routes(
        this,
        { ...routeTo(...this.route.slice(0, 4)), fallbacks: this.route.slice(4) },
        0,
      ),
      {
        lecture: LECTURE,
        frame,
        near: 0,
        speed: 100,
        limits: DEFAULT_LIMITS,
        device: { lastSequence: 0 },
        onTrouble() {},
      },
    );
  }

  private hear(edge: ScriptedEdge, message: PlayerMessage): void {
    if (message.type === "play") {
      edge.plays.push(message);
      edge.holds = new Map(edge.told);
    }
    if (message.type === "beat") edge.beats++;
    if (message.type === "late") {
      edge.reported.push(...message.frames);
      edge.losses += message.losses_ms?.length ?? 0;
      message.hold?.forEach((frame, at) => edge.told.set(frame, message.hold_ms![at]!));
    }
    if (message.type === "hurry") edge.hurry = message.ms;
    if (message.type !== "save") return;
    edge.saved = message;
    edge.saves++;
    if (edge.hears) this.answer(edge, message);
  }

  private answer(edge: ScriptedEdge, { sequence, position }: Save): void {
    if (edge.outage)
      this.say(edge, { type: "unsaved", sequence, reason: "no_quorum", ...edge.outage });
    else this.say(edge, { type: "saved", sequence, position, epoch: 1 });
  }

  private say({ connection }: ScriptedEdge, message: EdgeMessage | ArrayBuffer): void {
    const data = message instanceof ArrayBuffer ? message : JSON.stringify(message);
    this.pending.push(() => connection?.open && connection.events.received(data));
  }

  private wait(duration: number): void {
    for (const end = this.time + duration; this.time < end; this.time++) {
      for (const deliver of this.pending.splice(0)) deliver();
      this.viewing!.tick();
      const frame = this.viewing!.place.onScreen;
      if (frame !== undefined && frame !== this.shown.at(-1)?.frame) {
        this.shown.push({ frame, at: this.time });
      }
    }
  }

  private expectPlay(edge: ScriptedEdge, within: number, fields: object): void {
    for (let left = within; left > 0 && edge.plays.length === edge.playsSeen; left--) this.wait(1);
    const play: Record<string, unknown> = { ...edge.plays[edge.playsSeen++] };
    assert.equal(play.type, "play");
    for (const [name, value] of Object.entries(fields)) assert.equal(play[name] ?? null, value);
  }

  private runStarts(): number[] {
    const frames = this.shown.map(({ frame }) => frame);
    return frames.filter((frame, at) => frame - 1 !== frames[at - 1]);
  }

  private assertSmooth(): void {
    const times = [...this.shown.slice(this.marked - 1).map(({ at }) => at), this.time];
    times.forEach((at, index) => {
      assert(at - (times[index - 1] ?? at) <= 150, `a freeze of ${at - times[index - 1]!} ms`);
      assert(at - (times[index - 240] ?? at) <= 10_002, "over 4% slow");
      assert(at - (times[index - 262] ?? -Infinity) > 10_000, "over 262 frames in 10 s");
    });
  }
}

function admission(request: number, frame: number, stamp: number): EdgeMessage {
  const { frames } = LECTURE;
  return { type: "admitted", request, frame, frames, viewing: 77, stamp, clock: 5000 };
}

function assertFields(save: Save, fields: object): void {
  for (const [name, value] of Object.entries(fields)) {
    const sent = save[name as keyof Save] ?? null;
    if (!name.endsWith("_ms") || value === null) assert.deepEqual(sent, value, name);
    else assert(Math.abs(Number(sent ?? NaN) - value) <= 50, `${name} is ${Number(sent)}`);
  }
}

test("both players have the same times", () => {
  const values: Record<string, number> = {};
  const unmatched = new Set(Object.keys(timing));
  for (const file of ["base/core/promises.h", "tools/player/timing.h"]) {
    const source = readFileSync(`../src/${file}`, "utf8");
    for (const [, name = "", value = ""] of source.matchAll(/Duration (k\w+) = (.*);/g)) {
      const sum = value.replace(/(?<=\d)s/g, "000").replace(/(?<=\d)ms|promise::/g, "");
      values[name] = runInNewContext(sum, values) as number;
      const here = `${name.slice(1).replace(/\B[A-Z]/g, "_$&")}_MS`.toUpperCase();
      if (here in timing || file.includes("timing")) {
        assert.equal((timing as Record<string, number>)[here], values[name], here);
        unmatched.delete(here);
      }
    }
  }
  assert.deepEqual([...unmatched], []);
});

for (const file of readdirSync(FOLDER).filter((name) => name.endsWith(".txt"))) {
  for (const scenario of readFileSync(`${FOLDER}/${file}`, "utf8").split(/^== /m).slice(1)) {
    const [name, ...lines] = scenario.split("\n");
    test(`${file}: ${name}`, () => {
      const stage = new Stage();
      lines.forEach((line, index) => {
        if (line === "" || line.startsWith("#")) return;
        assert.doesNotThrow(() => stage.perform(line), `its line ${index + 1}: ${line}`);
      });
    });
  }
}
