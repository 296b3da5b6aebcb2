import assert from "node:assert/strict";
import { test } from "node:test";
import type { Environment } from "../player/core/environment.js";
import { Routes } from "../player/core/routes.js";

const routeTo = (...edges: string[]) => ({ speed: 100, frames: 100, bands: [{ start: 0, edges }] });

test("an edge that left the route is asked when the route's only edge has failed", () => {
  const routes = new Routes({ now: () => 0 } as Environment, routeTo("drained", "dead"), 10);
  routes.learn(routeTo("dead"));
  routes.suspect("dead");
  assert.deepEqual(routes.choose(0, 100, "dead"), ["drained", "dead"]);
});
