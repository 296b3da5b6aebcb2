// One student's page while real nodes die and freeze. The tests share the page, and run in order.

import assert from "node:assert/strict";
import { after, before, test, type TestContext } from "node:test";
import type { Browser } from "playwright-core";
import type { EdgeMessage } from "../../player/core/protocol.js";
import { Cluster } from "./cluster.js";
import { launchBrowser, Viewer } from "./viewer.js";

const START = 1500;
const TWO_REPLICAS = ["store-1", "store-2"];

let cluster: Cluster;
let browser: Browser;
let viewer: Viewer;
/** The stream server that the edge last named. */
let source = "";

before(async () => {
  cluster = await Cluster.start(["--stream-servers", "4"]);
  browser = await launchBrowser();
  const token = await cluster.convoy("token", "ana");
  const attributes = `lecture="3" start="${START / 25}" token="${token}"`;
  viewer = await Viewer.openEmbedded(browser, cluster.origin, attributes);
  viewer.page.on("websocket", (socket) =>
    socket.on("framereceived", ({ payload }) => {
      const message =
        typeof payload === "string" ? (JSON.parse(payload) as EdgeMessage) : undefined;
      if (message?.type === "source") source = message.server;
    }),
  );
});

after(async () => {
  await viewer?.close();
  await browser?.close();
  await cluster?.stop();
});

async function signalAll(nodes: string[], signal: NodeJS.Signals): Promise<void> {
  for (const node of nodes) await cluster.kill(node, signal);
}

/** Plays until frames have been painted that cannot have been in the buffer. */
async function playOn(context: TestContext): Promise<void> {
  const seen = await viewer.page.evaluate(() => painted.length);
  await viewer.watch(Math.ceil((await viewer.diagnostics()).secondsAhead * 25) + 15);
  context.diagnostic(`the picture stood still for ${await viewer.longestWait(seen)} ms`);
}

test("with no quorum a student is told, goes back at a failure, and returns with a click", async () => {
  await signalAll(TWO_REPLICAS, "SIGSTOP");
  await viewer.play();
  const status = viewer.page.getByRole("status");
  // On a crowded machine a stall of its own could send a playing viewer back too soon.
  await viewer.page.keyboard.press("k");
  await status.getByText("isn’t being saved").waitFor();
  await viewer.page.keyboard.press("k");
  await viewer.watch(10);
  await cluster.kill(source);
  await status.getByText("had to go back").waitFor();
  await viewer.until(() => painted.some(({ frame }) => frame === 0));
  const stoodAt = await viewer.page.evaluate(
    () => painted[painted.findIndex(({ frame }) => frame === 0) - 1]!.frame + 1,
  );
  await signalAll(TWO_REPLICAS, "SIGCONT");
  await viewer.until(() => player.diagnostics?.saved !== undefined);
  await viewer.page.getByRole("button", { name: /^Return to 1:/ }).click();
  await viewer.until((frame) => player.diagnostics!.saved! * 25 > frame, stoodAt);
  assert.deepEqual([...new Set(await viewer.runStarts(false))], [START, 0, stoodAt]);
  await status.getByText(/./).waitFor({ state: "detached" });
});

for (const role of ["stream server", "edge"]) {
  for (const signal of ["SIGSTOP", "SIGKILL"] as const) {
    test(`no frame is skipped or repeated when the ${role} gets ${signal}`, async (t) => {
      await viewer.until(() => player.diagnostics?.stream);
      const starts = await viewer.runStarts(false);
      const node =
        role === "edge" ? await cluster.nameOf((await viewer.diagnostics()).edge!) : source;
      await cluster.kill(node, signal);
      await playOn(t);
      assert.deepEqual(await viewer.runStarts(false), starts);
      if (signal === "SIGSTOP") await cluster.kill(node, "SIGCONT");
    });
  }
}
