// Telling a network that refuses WebSockets from one that comes and goes.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Api } from "../player/api.js";
import { onlyHlsGetsThrough } from "../player/copies.js";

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
