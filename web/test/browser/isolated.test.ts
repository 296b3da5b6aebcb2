// A launch whose frame changes process, as it does in a student's browser. Playwright may lose such
// a frame, so this Chromium runs by itself, and is looked into only once the frame has arrived.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import WebSocket from "ws";
import { Cluster, freePort } from "./cluster.js";
import { Platform } from "./platform.js";
import { startProxy } from "./proxy.js";
import { PATIENCE_MS } from "./viewer.js";

const PLAYER = `document.querySelector("convoy-player")`;

/** Chromium lists a frame only if it has a process of its own. */
interface Target {
  type: string;
  url: string;
  webSocketDebuggerUrl: string;
}

async function eventually<T>(what: string, look: () => Promise<T | undefined>): Promise<T> {
  for (const deadline = Date.now() + PATIENCE_MS; ; await sleep(50)) {
    const found = await look();
    if (found) return found;
    assert(Date.now() < deadline, `never true: ${what}`);
  }
}

/** Opens `page` on a new device, and returns the frame at `address`. */
async function openFrame(context: TestContext, page: string, address: string): Promise<WebSocket> {
  const [port, profile] = [await freePort(), mkdtempSync(join(tmpdir(), "convoy-chromium-"))];
  const options = `--headless --no-sandbox --disable-gpu --disable-quic --disable-dev-shm-usage
    --site-per-process --disable-background-networking --disable-component-update --no-first-run
    --ignore-certificate-errors --window-size=1100,900 --remote-debugging-port=${port}`;
  const chromium = spawn(
    process.env.CHROMIUM ?? "chromium",
    [...options.split(/\s+/), `--user-data-dir=${profile}`, page],
    { stdio: "ignore", detached: true },
  );
  const ended = once(chromium, "exit");
  context.after(async () => {
    process.kill(-chromium.pid!, "SIGKILL");
    await ended;
    rmSync(profile, { recursive: true, maxRetries: 20 });
  });
  const target = await eventually(`a process shows ${address}`, async () => {
    const response = await fetch(`http://127.0.0.1:${port}/json/list`).catch(() => undefined);
    const targets = (await response?.json()) as Target[] | undefined;
    return targets?.find(({ type, url }) => type === "iframe" && url === address);
  });
  const frame = new WebSocket(target.webSocketDebuggerUrl).on("error", () => {});
  await once(frame, "open");
  return frame;
}

/** Evaluates it, as if after a click, until its value is true. */
function until<T>(frame: WebSocket, expression: string): Promise<T> {
  return eventually(expression, async () => {
    const params = { expression, userGesture: true };
    frame.send(JSON.stringify({ id: 1, method: "Runtime.evaluate", params }));
    const signal = AbortSignal.timeout(PATIENCE_MS);
    const [answer] = (await once(frame, "message", { signal })) as [Buffer];
    const { result } = JSON.parse(answer.toString()) as { result?: { result: { value?: T } } };
    return result?.result.value;
  });
}

test("a launch whose frame changes process plays, saves, and resumes on another device", async (t) => {
  const port = await freePort();
  const site = `https://127.0.0.1:${port}/video`;
  const platform = new Platform(site);
  const settings = await platform.start();
  t.after(() => platform.stop());
  const cluster = await Cluster.startEdited((text) =>
    text
      .replace("[proxy]", `[proxy]\nurl = "${site}"`)
      .replace("deployments = []", `deployments = ["1"]`)
      .replace("[platform]", `[platform]\n${settings}`),
  );
  t.after(() => cluster.stop());
  const proxy = await startProxy(cluster, port);
  t.after(() => proxy.kill());
  const lecture = await cluster.ingest("Algebra", 30, "-an");
  await cluster.convoy("lectures", "edit", `${lecture}`, "--course", "17");

  let place = 0;
  for (const storage of [undefined, "_parent", "kept"]) {
    await t.test(`with ${storage ?? "no"} storage`, async (device) => {
      const page = platform.pageFor("ada", { course: "17", lecture, storage });
      const frame = await openFrame(device, page, `${site}/?lecture=${lecture}`);
      const start = `${PLAYER}.shadowRoot.getElementById("start")`;
      await until(frame, `${start}.checkVisibility()`);
      await until(
        frame,
        `${PLAYER}.addEventListener("frame", (e) => (self.first ??= e.detail)), 1`,
      );
      await until(frame, `${start}.click(), true`);
      await until(frame, `${PLAYER}.currentTime > ${place / 25 + 1}`);
      assert.equal(await until(frame, "self.first?.toString()"), `${place}`);
      await until(frame, `${PLAYER}.pause(), true`);
      const saved = `${PLAYER}.diagnostics.saved`;
      const seconds = await until<number>(frame, `${saved} === ${PLAYER}.currentTime && ${saved}`);
      place = Math.round(seconds * 25);
    });
  }
});
