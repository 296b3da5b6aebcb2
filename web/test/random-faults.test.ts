// Seeded runs of random actions and faults, judged from what was painted, sent and heard.
// WEB_SEEDS=N runs more of them, and WEB_SEED=N replays one.

import assert from "node:assert/strict";
import { test } from "node:test";
import { nominalPeriod } from "../player/core/protocol.js";
import { type Connection, LECTURE, STEP_MS } from "./support/network.js";
import { Rig } from "./support/rig.js";

const STEPS = 80;
// Longer than any frame lasts.
const STALL_MS = 100;
// A seed whose page freezes between a recovered frame's arrival and its time.
const FREEZES_JUST_IN_TIME = 346;

class Trial {
  readonly rig: Rig;
  /** Where the viewer has asked a run to begin. */
  private readonly targets = new Set([1010]);
  private actedAt = 0;
  private acknowledged = { sequence: 0, position: 0 };
  /** The most that a rewind since the last run's start may go back to. */
  private rewindLimit = -1;
  /** As the latest answer to a save said. */
  private noQuorum = false;
  private lackedQuorumAt = -Infinity;
  private superseded = false;
  /** The first frames that the viewer lacked as a sound edge let them go. Nothing had failed. */
  private readonly letGoAt = new Set<number | undefined>();
  /** The index of a painted frame that came in time, and that only a frozen page has delayed. */
  private cameInTime?: { index: number; recoveredAt: number };

  constructor(seed: number) {
    const limits = { seconds: 30, bytes: 1e9 };
    this.rig = new Rig(1010, { limits, edges: ["a", "b", "c"], seed: 1 + seed * 7919 });
    this.rig.random();
  }

  pick<Item>(...items: Item[]): Item {
    return items[Math.floor(this.rig.random() * items.length)]!;
  }

  act(): void {
    const { viewing } = this.rig;
    const seek = (frame: number): void => {
      this.targets.add(Math.max(frame, 0));
      viewing.seek(frame);
    };
    this.actedAt = this.rig.now();
    this.pick(
      () => viewing.pause(),
      () => viewing.resume(),
      () => viewing.resume(),
      () => seek(viewing.position + this.pick(-300, -40, -20, 2, 40)),
      () => seek(Math.floor(this.rig.random() * (LECTURE.frames - 20_000))),
      () => viewing.setSpeed(this.pick(75, 100, 200)),
    )();
  }

  disturb(): void {
    const { rig } = this;
    const edges = [rig.a, rig.b, rig.c];
    const serving = rig.openConnections.find(({ flowing, speaks }) => flowing && speaks);
    const edge = this.pick(serving?.edge ?? rig.a, ...edges);
    const setStore = (saveFailure?: "no_quorum"): void =>
      edges.forEach((each) => (each.saveFailure = this.superseded ? "superseded" : saveFailure));
    this.pick<() => unknown>(
      () => (edge.state = this.pick("dead", "frozen", "deaf")),
      () => Object.assign(edge, { state: "well", refusal: undefined }),
      () => edges.forEach((each) => Object.assign(each, { state: "well", refusal: undefined })),
      () => (edge.refusal = this.pick("no_slot", "edge_full")),
      () => Object.assign(edge, { shared: this.pick(true, false), hasty: this.pick(true, false) }),
      () => (edge.storeDelay = this.pick(0, 200, 1200)),
      () => setStore(this.pick("no_quorum", undefined)),
      () => this.rig.random() < 0.03 && this.loseToAnotherDevice(),
      () => serving?.interrupt(),
      () => serving && this.detach(serving, this.pick("slow_reader", "no_slot", "edge_stalled")),
      () => serving?.offerHandover(edge.name),
      () => serving && (serving.severed = true),
      () => this.freeze(this.pick(2000, 8000, 60_000)),
    )();
  }

  run(duration: number): void {
    const { rig } = this;
    for (let left = duration; left > 0; left -= STEP_MS) {
      const seen = rig.painted.length;
      rig.run(STEP_MS);
      this.listen();
      for (let index = seen; index < rig.painted.length; index++) this.judge(index);
      assert(rig.openConnections.length <= 4, "connections leak");
    }
  }

  heal(): void {
    const saveFailure = this.superseded ? "superseded" : undefined;
    for (const edge of [this.rig.a, this.rig.b, this.rig.c]) {
      Object.assign(edge, { state: "well", refusal: undefined, saveFailure, storeDelay: 0 });
    }
  }

  assertSaved(): void {
    const { painted, store, viewing } = this.rig;
    if (painted.length === 0) return;
    assert.equal(store.frameOf(viewing.id), viewing.position, "the place was not saved");
  }

  private detach(connection: Connection, reason: string): void {
    if (reason !== "edge_stalled") this.letGoAt.add(connection.next);
    connection.detach(reason, this.pick(0, 500));
  }

  private freeze(duration: number): void {
    const { painted, arrivedAt, recoveredAt, viewing } = this.rig;
    const { frame = NaN, at = NaN } = painted.at(-1) ?? {};
    const [arrived = NaN, recovered = NaN] = [arrivedAt.get(frame + 1), recoveredAt.get(frame + 1)];
    const beforeItWasDue = this.rig.now() < at + nominalPeriod(viewing.speed);
    if (beforeItWasDue && arrived >= recovered)
      this.cameInTime = { index: painted.length, recoveredAt: recovered };
    this.rig.freeze(duration);
  }

  private loseToAnotherDevice(): void {
    this.superseded = true;
    for (const edge of [this.rig.a, this.rig.b, this.rig.c]) edge.saveFailure = "superseded";
  }

  private listen(): void {
    for (const message of this.rig.heard.splice(0)) {
      if (message.type === "saved" && message.sequence >= this.acknowledged.sequence) {
        this.acknowledged = message;
      }
      if (message.type === "saved") this.noQuorum = false;
      if (message.type === "unsaved") this.noQuorum = message.reason === "no_quorum";
      if (this.noQuorum && this.acknowledged.sequence > 0)
        this.rewindLimit = Math.max(this.rewindLimit, this.acknowledged.position);
    }
    if (this.noQuorum) this.lackedQuorumAt = this.rig.now();
  }

  private judge(index: number): void {
    const { frame, at } = this.rig.painted[index]!;
    const last = this.rig.painted[index - 1];
    if (last && frame === last.frame + 1) {
      const stalled = at - last.at > STALL_MS && this.actedAt < last.at - STALL_MS;
      const ranDry = (this.rig.recoveredAt.get(frame) ?? 0) > last.at - STALL_MS;
      // Only the recovery that brought it in time is excused, and not one after the freeze.
      const inTime =
        index === this.cameInTime?.index &&
        this.rig.recoveredAt.get(frame) === this.cameInTime.recoveredAt;
      if (!stalled || !ranDry || inTime || this.superseded) return;
      const hasNoPlace = this.acknowledged.sequence === 0;
      if ((this.letGoAt.delete(frame) || hasNoPlace) && this.lackedQuorumAt > last.at) return;
      return assert(frame <= this.acknowledged.position, `frame ${frame} was not acknowledged`);
    }
    if (this.targets.has(frame)) return;
    assert(frame <= this.rewindLimit, `frame ${frame} followed ${last?.frame}`);
    this.rewindLimit = this.noQuorum ? this.acknowledged.position : -1;
  }
}

function runTrial(seed: number): void {
  const trial = new Trial(seed);
  const { rig } = trial;
  for (let step = 0; step < STEPS; step++) {
    if (rig.random() < 0.3) trial.act();
    else trial.disturb();
    trial.run(trial.pick(5, 15, 30, 200, 1000, 3000));
  }
  trial.heal();
  trial.run(15_000);
  if (rig.viewing.paused) trial.assertSaved();
  rig.viewing.resume();
  trial.run(5000);
  assert(rig.now() - rig.painted.at(-1)!.at < STALL_MS, "it has stopped");
  rig.viewing.stop();
  trial.run(1000);
  trial.assertSaved();
  assert.deepEqual(rig.openConnections, []);
}

test("random faults never break the order, or let frames go on from an unacknowledged place", () => {
  const { WEB_SEED, WEB_SEEDS = 300 } = process.env;
  const usual = new Set([...Array(Number(WEB_SEEDS)).keys(), FREEZES_JUST_IN_TIME]);
  const seeds = WEB_SEED ? [Number(WEB_SEED)] : usual;
  const failures = [];
  for (const seed of seeds) {
    try {
      runTrial(seed);
    } catch (error) {
      failures.push(`seed ${seed}: ${String(error).split("\n")[0]}`);
    }
  }
  assert.equal(
    failures.length,
    0,
    `${failures.length} failed\n${failures.slice(0, 10).join("\n")}`,
  );
});
