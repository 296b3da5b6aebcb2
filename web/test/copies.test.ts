// Telling a network that refuses WebSockets from one that comes and goes.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Api } from "../player/api.js";
import { isAdmitted, onlyHlsGetsThrough } from "../player/copies.js";
import { Page } from "./support/page.js";

for (const [handshakes, refused] of [
  [["error", "open"], false],
  [["error", "error"], true],
] as const) {
  test(`handshakes that end in ${handshakes.join(" and ")} are ${refused ? "a" : "no"} refusal`, async (t) => {
    t.mock.method(globalThis, "fetch", () => Promise.resolve({ ok: true }));
    t.mock.method(globalThis, "setTimeout", () => 0);
    const ends = [...handshakes];
    const openSocket = (): object => {
      const socket = { close() {}, onopen: (event: object): unknown => event };
      queueMicrotask(() => socket.onopen({ type: ends.shift() }));
      return socket;
    };
    const api = { server: new URL("http://a/"), json: () => Promise.resolve({}), openSocket };
    assert.equal(await onlyHlsGetsThrough(api as unknown as Api, 1), refused);
  });
}

for (const fault of [{ refusal: "edge_full" }, { state: "dead" }]) {
  test(`the way back from HLS passes an edge with ${JSON.stringify(fault)}`, async (t) => {
    const page = new Page(t);
    const api = new Api(new URL("http://a/"), page.credentials);
    api.learnEdges(["a", "b"]);
    Object.assign(page.a, fault);
    const admitted = isAdmitted(api, { lecture: 7, frame: 0, speed: 100 });
    await page.run(1000);
    assert(await admitted);
  });
}
