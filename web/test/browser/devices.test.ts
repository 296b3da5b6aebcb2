// What a phone needs, and what goes wrong on the way to a lecture.

import assert from "node:assert/strict";
import { after, before, test, type TestContext } from "node:test";
import type { Browser } from "playwright-core";
import { Cluster, TONE_HERTZ } from "./cluster.js";
import { launchBrowser, Viewer } from "./viewer.js";

const CAPTIONS = "WEBVTT\n\n00:00.000 --> 00:50.000\nשלום, world!\n";

let cluster: Cluster;
let browser: Browser;
let lecture: number;
let students = 0;

before(async () => {
  cluster = await Cluster.start();
  browser = await launchBrowser();
  lecture = await cluster.ingest("Phones", 60, "-c:a aac", CAPTIONS);
});

after(async () => {
  await browser?.close();
  await cluster?.stop();
});

function newToken(): Promise<string> {
  return cluster.convoy("token", `student-${++students}`, "--lectures", String(lecture));
}

async function embed(
  context: TestContext,
  options?: Parameters<typeof Viewer.openEmbedded>[3],
  attributes?: string,
): Promise<Viewer> {
  attributes ??= `lecture="${lecture}" token="${await newToken()}"`;
  const viewer = await Viewer.openEmbedded(browser, cluster.origin, attributes, options);
  context.after(() => viewer.close());
  return viewer;
}

declare const locksHeld: number;
declare const mediaKeys: Record<string, (details: object) => void>;

test("the screen stays awake while it plays, and the system's controls work", async (t) => {
  const script = `window.locksHeld = 0;
    window.mediaKeys = {};
    navigator.audioSession = { type: "auto" };
    navigator.mediaSession.setActionHandler = (action, run) => (mediaKeys[action] = run);
    WakeLock.prototype.request = async () => (locksHeld++, { release: async () => locksHeld-- });`;
  const viewer = await embed(t, { script });
  await viewer.play();
  await viewer.until(() => locksHeld === 1 && navigator.mediaSession.playbackState === "playing");
  assert.equal(await viewer.page.evaluate("navigator.audioSession.type"), "playback");
  assert.equal(await viewer.page.evaluate(() => navigator.mediaSession.metadata?.title), "Phones");
  await viewer.page.evaluate(() => mediaKeys.seekto!({ seekTime: 30 }));
  await viewer.until(() => painted.at(-1)!.frame > 750);
  await viewer.page.evaluate(() => mediaKeys.pause!({}));
  await viewer.until(() => player.paused && locksHeld === 0);
  // Whatever plays next, such as HLS, gets the keys.
  await viewer.page.evaluate(() => player.remove());
  await viewer.until(() => Object.values(mediaKeys).every((run) => run === null));
});

test("a browser with no AudioDecoder plays the sound, in step, on either page", async (t) => {
  const script = "delete window.AudioDecoder";
  const address = `${cluster.origin}/?lecture=${lecture}#token=${cluster.link(await newToken())}`;
  const catalogue = await Viewer.open(browser, address, { script });
  t.after(() => catalogue.close());
  for (const viewer of [catalogue, await embed(t, { script })]) {
    await viewer.play();
    await viewer.watch(25);
    const [lag, pitch] = [await viewer.soundLag(), await viewer.pitch()];
    assert(Math.abs(lag) < 100, `the sound trails by ${lag} ms`);
    assert(Math.abs(pitch / TONE_HERTZ - 1) < 0.01, `its pitch is ${pitch} Hz`);
    await viewer.pauseAndSave();
  }
});

test("a muted player on a phone can be unmuted", async (t) => {
  const viewer = await embed(t, { width: 340 });
  await viewer.play();
  await viewer.page.keyboard.press("m");
  await viewer.page.getByRole("button", { name: "Mute", pressed: true }).click();
  await viewer.page.getByLabel("Mute").waitFor({ state: "hidden" });
});

test("after a click on a control, Space and the arrows still act on the lecture", async (t) => {
  const viewer = await embed(t);
  const { page } = viewer;
  await viewer.play();
  await page.getByRole("button", { name: "Captions", exact: true }).click();
  await page.keyboard.press("Space");
  assert(await page.evaluate(() => player.paused));
  await page.getByLabel("Volume").click();
  const time = await page.evaluate(() => player.currentTime);
  await page.keyboard.press("ArrowRight");
  assert.equal(Math.round((await page.evaluate(() => player.currentTime)) - time), 5);
});

test("captions that failed to load are asked for again, and run in their own direction", async (t) => {
  const script = `const real = fetch;
    let failures = 1;
    window.fetch = (url, init) =>
      url.includes("/captions") && failures-- > 0 ? Promise.reject(new TypeError()) : real(url, init);`;
  const viewer = await embed(t, { script });
  await viewer.play();
  const cue = viewer.page.getByText("world!");
  await cue.waitFor();
  assert.equal(await cue.evaluate((it) => getComputedStyle(it).direction), "rtl");
  await viewer.page.getByText("couldn’t be loaded").waitFor({ state: "detached" });
});

test("a lecture opens although an edge had not yet heard that it may", async (t) => {
  for (const status of [403, 404]) {
    const script = `const real = fetch;
      let stale = 1;
      window.fetch = async (url, init) =>
        url.includes("/start") && stale-- > 0 ? new Response("", { status: ${status} }) : real(url, init);`;
    await (await embed(t, { script })).play();
  }
});

test("a `refreshToken` that fails at first is called again", async (t) => {
  const viewer = await embed(t, {}, `token="stale"`);
  await viewer.page.evaluate(
    ([token, id]) => {
      let failures = 1;
      player.refreshToken = () =>
        failures-- > 0 ? Promise.reject(new Error("offline")) : Promise.resolve(token!);
      player.setAttribute("lecture", id!);
    },
    [await newToken(), String(lecture)],
  );
  await viewer.play();
});

// Last, as the cluster does not get its edges back.
test("a student who pauses is no longer told that the service is out of reach", async (t) => {
  const viewer = await embed(t);
  await viewer.play();
  for (const edge of ["edge-1", "edge-2"]) await cluster.kill(edge);
  await viewer.page.getByText("Can’t reach").waitFor();
  await viewer.page.keyboard.press("k");
  await viewer.page.getByText("Can’t reach").waitFor({ state: "detached" });
});
