// What must also hold in Firefox. TEST_BROWSER=firefox runs the other files in it as well.

import assert from "node:assert/strict";
import { after, before, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Browser } from "playwright-core";
import { BARS, Cluster } from "./cluster.js";
import { ingestAlgebra, previewedFrame, videoPlays } from "./study.js";
import { launchFirefox, PATIENCE_MS, until, Viewer } from "./viewer.js";

let cluster: Cluster;
let browser: Browser;
let lecture: number;

before(async () => {
  cluster = await Cluster.start();
  browser = await launchFirefox();
  lecture = await cluster.ingest("Firefox", 40, "-an");
});

after(async () => {
  await browser?.close();
  await cluster?.stop();
});

async function embed(context: TestContext, student: string, script?: string): Promise<Viewer> {
  const token = await cluster.convoy("token", student, "--lectures", String(lecture));
  const attributes = `lecture="${lecture}" token="${token}"`;
  const viewer = await Viewer.openEmbedded(browser, cluster.origin, attributes, { script });
  context.after(() => viewer.close());
  return viewer;
}

test("Firefox shows exactly the frames that are asked for, and saves the place", async (t) => {
  const viewer = await embed(t, "ana");
  await viewer.play();
  await viewer.watch(20);
  await viewer.page.evaluate(() => (player.currentTime = 613 / 25));
  await viewer.until(() => painted.at(-1)!.frame > 630);
  assert((await viewer.pauseAndSave()) > 25);
  assert.deepEqual(await viewer.runStarts(), [0, 613]);
});

test("Firefox has the transcript, the pictures over the bar, and a video that plays", async (t) => {
  const attributes = `lecture="${await ingestAlgebra(cluster, "-an")}" token="${await cluster.convoy("token", "dan")}"`;
  const viewer = await Viewer.openEmbedded(browser, cluster.origin, attributes);
  t.after(() => viewer.close());
  const { page } = viewer;
  await page.locator("#contents").click();
  await page.locator("#transcript").getByText("eigenvalues").click();
  await viewer.until(() => painted.at(-1)?.pixels === 1000);
  const { x, y, width } = (await page.getByLabel("Position").boundingBox())!;
  await page.mouse.move(x + width / 4, y + 12);
  await until(page, `(${previewedFrame.toString()})(${BARS}) === 350`);
  await page.locator("#play").click();
  await viewer.until(videoPlays);
});

test("a student who follows a link to another site has their place saved", async (t) => {
  // Firefox may end the connections as soon as it sets out, and here it always does.
  const script = `window.WebSocket = class extends WebSocket {
    constructor(...given) {
      super(...given);
      addEventListener("pagehide", () => this.close(), true);
      addEventListener("visibilitychange", () => this.close(), true);
    }
  }`;
  const viewer = await embed(t, "cem", script);
  await viewer.play();
  await viewer.watch(30);
  await viewer.page.goto(`${cluster.origin}/icon.svg`);
  for (const deadline = Date.now() + PATIENCE_MS; ; await sleep(100)) {
    const stored = await cluster.convoy("positions", "export", "cem");
    if (Number(/"frame": *(\d+)/.exec(stored)?.[1]) > 30) break;
    assert(Date.now() < deadline, stored);
  }
});

test("a frozen edge does not hold up the dial of another on the same machine", async (t) => {
  // Every connection that the page opens before the click is shut, so that the play must dial.
  const script = `window.WebSocket = class extends WebSocket {
    constructor(url, protocols) {
      super(url, protocols);
      if (!url.includes("first=")) this.onopen = () => (this.close(), (window.owner = new URL(url).host));
    }
  }`;
  const viewer = await embed(t, "ben", script);
  await viewer.until(() => "owner" in window);
  const owner = await cluster.nameOf(await viewer.page.evaluate<string>("window.owner"));
  await cluster.kill(owner, "SIGSTOP");
  t.after(() => cluster.kill(owner, "SIGCONT"));
  const pressed = await viewer.page.evaluate(() => (player.play(), performance.now()));
  await viewer.until(() => painted.length > 0);
  const wait = (await viewer.page.evaluate(() => painted[0]!.at)) - pressed;
  t.diagnostic(`the start took ${wait.toFixed(0)} ms`);
  // Waiting for the frozen edge takes 4 s.
  assert(wait < 3000);
});
