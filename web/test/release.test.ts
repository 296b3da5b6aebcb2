import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as promisesSettled } from "node:timers/promises";
import { Release } from "../player/release.js";
import { Network } from "./support/network.js";

const PAGES = 20_000;
const RELEASE_MS = 100_000;
const STEP_MS = 100;

test("20,000 waiting pages are offered Play at once, and ask no more at the release than before", async (t) => {
  let now = 0;
  const dice = new Network();
  const timers = new Map<number, (() => void)[]>();
  // A mock would keep a record of each of these many calls.
  const real = { setTimeout, random: Math.random };
  t.after(() => {
    globalThis.setTimeout = real.setTimeout;
    Math.random = real.random;
  });
  const later = (run: () => void, wait: number): void => {
    const due = now + STEP_MS * Math.max(Math.ceil(wait / STEP_MS), 1);
    if (!timers.get(due)?.push(run)) timers.set(due, [run]);
  };
  Object.assign(globalThis, { setTimeout: later });
  Math.random = () => dice.random();

  const requestsBySecond = Array<number>(130).fill(0);
  const readyAt: number[] = [];
  const waitAsAPage = async (): Promise<void> => {
    let offeredAt = Infinity;
    const page = { wantsToPlay: () => false, onDue: () => (offeredAt = now) };
    for (; requestsBySecond[Math.floor(now / 1000)]!++, now < RELEASE_MS;) {
      // An edge gives whole seconds.
      await new Release(page).wait(1000 * Math.ceil((RELEASE_MS - now) / 1000));
    }
    readyAt.push(Math.min(offeredAt, now));
  };
  for (let page = 0; page < PAGES; page++) later(() => void waitAsAPage(), 60_000 * dice.random());
  for (; now < 130_000; now += STEP_MS) {
    for (const run of timers.get(now) ?? []) run();
    await promisesSettled();
  }
  assert.equal(readyAt.length, PAGES);
  assert(readyAt.every((at) => at >= RELEASE_MS && at <= RELEASE_MS + 1000));
  const busiest = Math.max(...requestsBySecond);
  t.diagnostic(`at most ${busiest} looks a second`);
  assert(busiest < PAGES / 12);
});
