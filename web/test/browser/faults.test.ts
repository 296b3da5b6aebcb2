// Students' pages while real nodes die and freeze. The tests share the pages, and run in order.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Browser } from "playwright-core";
import { Cluster } from "./cluster.js";
import { launchBrowser, shareStream, Viewer } from "./viewer.js";

const START = 1500;
const MOST_REPLICAS = ["store-1", "store-2", "store-3"];

let cluster: Cluster;
let browser: Browser;
let viewer: Viewer;
let companion: Viewer;

// The player connects before the click, so this must be in place before the page loads.
const NOTE_SOURCE = `window.WebSocket = class extends WebSocket {
  constructor(url, protocols) {
    super(url, protocols);
    this.addEventListener("message", ({ data }) => {
      const message = typeof data === "string" ? JSON.parse(data) : {};
      if (message.type === "source") window.source = message.server;
    });
  }
}`;
/** The stream server that the edge last named. */
const source = (): Promise<string> => viewer.page.evaluate<string>("window.source");

before(async () => {
  cluster = await Cluster.start(["--stream-servers", "4"]);
  browser = await launchBrowser();
  const open = async (student: string): Promise<Viewer> => {
    const token = await cluster.convoy("token", student);
    const attributes = `lecture="3" start="${START / 25}" token="${token}"`;
    return Viewer.openEmbedded(browser, cluster.origin, attributes, { script: NOTE_SOURCE });
  };
  [viewer, companion] = [await open("ana"), await open("ben")];
});

after(async () => {
  await viewer?.close();
  await companion?.close();
  await browser?.close();
  await cluster?.stop();
});

async function signalAll(nodes: string[], signal: NodeJS.Signals): Promise<void> {
  for (const node of nodes) await cluster.kill(node, signal);
}

test("with no quorum a student is told, goes back at a failure, and returns with a click", async () => {
  await viewer.play();
  await viewer.until(() => player.diagnostics?.saved !== undefined);
  await signalAll(MOST_REPLICAS, "SIGSTOP");
  await viewer.watch(50);
  const status = viewer.page.getByRole("status");
  // On a crowded machine a stall of its own could send a playing viewer back too soon.
  await viewer.page.keyboard.press("k");
  await status.getByText("isn’t being saved").waitFor();
  const saved = await viewer.page.evaluate(() => Math.round(player.diagnostics!.saved! * 25));
  await viewer.page.keyboard.press("k");
  await viewer.watch(200);
  await cluster.kill(await source());
  await status.getByText("had to go back").waitFor();
  await viewer.until(() =>
    painted.some(({ frame }, at) => frame > (painted[at + 1]?.frame ?? frame)),
  );
  const stoodAt = await viewer.page.evaluate(
    () => Math.max(...painted.map(({ frame }) => frame)) + 1,
  );
  await signalAll(MOST_REPLICAS, "SIGCONT");
  await viewer.page.getByRole("button", { name: /^Return to 1:/ }).click();
  await viewer.until((frame) => player.diagnostics!.saved! * 25 > frame, stoodAt);
  // The first frame's save can be acknowledged before the next refresh has painted it.
  await viewer.watch(1);
  assert.deepEqual([...new Set(await viewer.runStarts(false))], [START, saved, stoodAt]);
  await status.getByText(/./).waitFor({ state: "detached" });
});

// The lecture is a synthetic hour, so it cannot end before the two have met, however slow that is.
test("a second student joins the stream, and they share one after a drain too", async () => {
  const time = await viewer.page.evaluate(() => player.currentTime);
  await companion.page.evaluate((there) => {
    player.currentTime = there;
    void player.play();
  }, time);
  await companion.watch(1);
  const drained = await shareStream(viewer, companion);
  await cluster.convoy("drain", await cluster.nameOf(drained));
  for (const each of [viewer, companion]) await each.leave(drained);
  await shareStream(viewer, companion);
  await cluster.convoy("undrain", await cluster.nameOf(drained));
});

for (const role of ["stream server", "edge"]) {
  for (const signal of ["SIGSTOP", "SIGKILL"] as const) {
    test(`they miss no frame, and share a stream again, after ${signal} to the ${role}`, async (t) => {
      const runStarts = () => Promise.all([viewer.runStarts(false), companion.runStarts(false)]);
      const [starts, seen] = [await runStarts(), await viewer.page.evaluate(() => painted.length)];
      const edge = await cluster.nameOf(await shareStream(viewer, companion));
      const node = role === "edge" ? edge : await source();
      await cluster.kill(node, signal);
      await Promise.all([viewer.outlastBuffer(), companion.outlastBuffer()]);
      t.diagnostic(`the picture stood still for ${await viewer.longestWait(seen)} ms`);
      await shareStream(viewer, companion);
      assert.deepEqual(await runStarts(), starts);
      if (signal === "SIGSTOP") await cluster.kill(node, "SIGCONT");
    });
  }
}
