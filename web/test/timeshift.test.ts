import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { afterAction, afterProgress, type FeedOrder } from "../player/core/timeshift.js";

function describe(order: FeedOrder): string {
  return order.kind === "extend" ? `extend ${order.patience}` : order.kind;
}

test("the time-shift rules give the answers that the C++ rules are held to", () => {
  const rows = readFileSync("test/timeshift-cases.csv", "utf8").trim().split("\n").slice(1);
  assert(rows.length > 0);
  for (const row of rows) {
    const cells = row.split(",");
    const [capacity = 0, oldest = 0, end = 0, screen = 0, lectureFrames = 0, speed = 0] =
      cells.map(Number);
    const [paused = false, fed = false, shared = false] = cells
      .slice(6)
      .map((cell) => cell === "1");
    const stream = { fed, shared, waitForCompany: cells[9] ? Number(cells[9]) : undefined };
    const state = { capacity, oldest, end, screen, lectureFrames, speed, paused, ...stream };
    const orders = [afterAction(state), afterProgress(state)];
    assert.deepEqual(orders.map(describe), cells.slice(10), row);
  }
});
