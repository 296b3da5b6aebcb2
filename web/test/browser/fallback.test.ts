// HLS keeps the usual player's duties, and gives way to it when it can.

import assert from "node:assert/strict";
import { after, before, test, type TestContext } from "node:test";
import type { Browser } from "playwright-core";
import { Cluster } from "./cluster.js";
import { allowDownloads } from "./study.js";
import { launchChromium, until, Viewer } from "./viewer.js";

const NO_DECODER = "delete window.VideoDecoder";

let cluster: Cluster;
let browser: Browser;
let lecture: number;

before(async () => {
  cluster = await Cluster.start([], 1);
  browser = await launchChromium();
  lecture = await cluster.ingest(
    "Algebra",
    60,
    "-an",
    "WEBVTT\n\n00:00.000 --> 00:59.000\nHello\n",
  );
  await allowDownloads(cluster, lecture);
});

after(async () => {
  await browser?.close();
  await cluster?.stop();
});

async function open(t: TestContext, student: string, script = "", more = ""): Promise<Viewer> {
  const attributes = `lecture="${lecture}" token="${await cluster.convoy("token", student)}" ${more}`;
  const viewer = await Viewer.openEmbedded(browser, cluster.origin, attributes, { script });
  t.after(() => viewer.close());
  return viewer;
}

/** A script by which `change`, an expression, takes the place of each answer `start`. */
function changingStart(change: string): string {
  return `const ask = fetch;
  window.fetch = async (url, options) => {
    const answer = await ask(url, options);
    if (!answer.ok || !String(url).includes("/start")) return answer;
    const start = await answer.json();
    return Response.json(${change}, { headers: answer.headers });
  }`;
}

async function loadedAt(viewer: Viewer): Promise<number> {
  const video = `player?.shadowRoot?.querySelector("#plain")`;
  await until(viewer.page, `${video}?.readyState > 1`);
  return viewer.page.evaluate<number>(`${video}.currentTime`);
}

test("it waits for a place that the store could not tell at first", async (t) => {
  const laptop = await open(t, "ada", "", 'start="20"');
  await laptop.play();
  const saved = await laptop.pauseAndSave();
  const silent = changingStart("window.quorum ? start : { ...start, places: undefined }");
  const viewer = await open(t, "ada", `${NO_DECODER}; ${silent}`);
  await viewer.page.getByText("Can’t look up where you left off").waitFor();
  await viewer.page.evaluate("window.quorum = true");
  assert(Math.abs((await loadedAt(viewer)) - saved) < 0.1);
});

test("it starts at a `currentTime` that was set while the lecture loaded", async (t) => {
  const early = changingStart("(player.currentTime = 40, start)");
  assert.equal(await loadedAt(await open(t, "bob", `${NO_DECODER}; ${early}`)), 40);
});

test("it renews a token in its last minute", async (t) => {
  const expiry = `JSON.parse(atob(player.token.split(".")[1].replaceAll("-", "+").replaceAll("_", "/"))).exp`;
  const late = changingStart(`{ ...start, time: ${expiry} - 30 }`);
  const viewer = await open(t, "cem", `${NO_DECODER}; ${late}`);
  await loadedAt(viewer);
  await viewer.page.evaluate(
    "void (player.refreshToken = async () => (window.renewed = player.token))",
  );
  await until(viewer.page, "window.renewed");
});

const NO_SOCKETS = `window.WebSocket = class extends WebSocket {
  constructor(url, protocols) {
    super(window.allowed ? url : url.replace("/v1/watch", "/refused"), protocols);
  }
}`;

test("where there is no HLS, the player says that the network is at fault", async (t) => {
  const attributes = `lecture="7" token="${await cluster.convoy("token", "ida")}"`;
  const viewer = await Viewer.openEmbedded(browser, cluster.origin, attributes, {
    script: NO_SOCKETS,
  });
  t.after(() => viewer.close());
  await viewer.page.locator("#start").click();
  await viewer.page.getByText("This network blocks the video").waitFor();
});

test("once WebSockets work again, the usual player goes on from there and saves", async (t) => {
  const viewer = await open(t, "dan", NO_SOCKETS);
  const { page } = viewer;
  await page.locator("#start").click();
  await loadedAt(viewer);
  await page.evaluate("player.currentTime = 10; window.allowed = true");
  await viewer.watch(1);
  assert((await viewer.runStarts())[0]! >= 250);
  assert((await viewer.pauseAndSave()) >= 10);
  assert(await page.locator("#plain").isHidden());
});

/** HLS plays, and WebSockets have just begun to work. Plays for these `reasons` find no room. */
async function aboutToReturn(
  t: TestContext,
  student: string,
  reasons: string[],
  before?: (viewer: Viewer) => Promise<void>,
): Promise<Viewer> {
  const script = `window.refusals = 0;
  window.WebSocket = class extends WebSocket {
    constructor(address, protocols) {
      const url = new URL(window.allowed ? address : address.replace("/v1/watch", "/refused"));
      const first = url.searchParams.get("first");
      url.search = "";
      super(url, protocols);
      if (first) this.addEventListener("open", () => this.send(first));
    }
    send(text) {
      const { reason, request } = JSON.parse(text);
      if (reason === "seek") window.probes++;
      if (window.room || !${JSON.stringify(reasons)}.includes(reason)) return super.send(text);
      refusals++;
      const data = JSON.stringify({ type: "refused", request, reason: "no_slot", retry_ms: 500 });
      setTimeout(() => this.dispatchEvent(new MessageEvent("message", { data })));
    }
  }`;
  const viewer = await open(t, student, script);
  await viewer.page.locator("#start").click();
  await loadedAt(viewer);
  await before?.(viewer);
  await viewer.page.evaluate("window.firstPlain = player.plain; window.allowed = true");
  return viewer;
}

test("it plays on while the cluster has no room for the usual player", async (t) => {
  const { page } = await aboutToReturn(t, "eva", ["seek", "start"]);
  await until(page, "refusals > 0");
  await page.waitForTimeout(500);
  assert(await page.evaluate("player.plain === firstPlain && !player.paused"));
});

test("it plays again, and stays, if the room is gone when the usual player asks", async (t) => {
  const { page } = await aboutToReturn(t, "fay", ["start"]);
  await until(page, "refusals > 0 && player.plain !== undefined && !player.paused");
  await page.evaluate("window.secondPlain = player.plain; window.room = true");
  // Past the time of another probe.
  await page.evaluate("player.currentTime = 0");
  await until(page, "player.currentTime > 12");
  assert(await page.evaluate("player.plain === secondPlain"));
});

test("a return in a pause waits until the place is saved, and needs no room for that", async (t) => {
  const viewer = await aboutToReturn(t, "tia", ["start"], async ({ page }) => {
    await until(page, "player.plain.saver.acknowledged");
    await page.route(/\/place\?/, (route) => route.abort());
    await page.evaluate("player.pause(); player.currentTime = 40");
  });
  const { page } = viewer;
  await page.getByText("isn’t being saved").waitFor();
  await page.evaluate("window.probes = 0");
  await until(page, "probes > 1 || !player.plain");
  assert(await page.evaluate("player.plain !== undefined"));
  await page.unrouteAll();
  await until(page, "player.session");
  assert.deepEqual(await storedFrames(viewer), [1000]);
  assert(await page.evaluate("player.paused && player.currentTime === 40"));
});

test("the usual player takes over what was chosen in the browser's controls", async (t) => {
  const viewer = await aboutToReturn(t, "gus", []);
  await viewer.page
    .locator("#plain")
    .evaluate((video) => void Object.assign(video, { muted: true, volume: 0.5, playbackRate: 3 }));
  await viewer.watch(1);
  const chosen = `["muted", "volume", "speed"].map((name) => player.controls.preferences[name])`;
  assert.deepEqual(await viewer.page.evaluate(chosen), [true, 0.5, 200]);
});

test("the return leaves the browser's full screen, and raises no second `ready`", async (t) => {
  const viewer = await open(t, "hal", NO_SOCKETS);
  const { page } = viewer;
  await page.locator("#start").click();
  await loadedAt(viewer);
  await page.locator("#plain").evaluate((video) => video.requestFullscreen());
  await page.evaluate(
    `player.addEventListener("ready", () => (window.again = true)); window.allowed = true`,
  );
  await viewer.watch(1);
  await until(page, "!document.fullscreenElement");
  assert(await page.evaluate("!window.again"));
});

test("a new link keeps the captions that were chosen in the browser's controls", async (t) => {
  const viewer = await open(t, "jon", NO_DECODER);
  await loadedAt(viewer);
  const mode = await viewer.page.locator("#plain").evaluate(async (video: HTMLVideoElement) => {
    video.textTracks[0]!.mode = "showing";
    video.dispatchEvent(new Event("error"));
    for (const type of ["emptied", "loadeddata"])
      await new Promise((resolve) => video.addEventListener(type, resolve));
    return Array.from(video.textTracks, (track) => track.mode);
  });
  assert(mode.includes("showing"));
});

const SHOWING = `Array.from(player.shadowRoot.querySelector("#plain").textTracks)
  .filter(({ mode }) => mode === "showing").map(({ language }) => language).join()`;

test("captions that are on stay on, until they are turned off in the browser's controls", async (t) => {
  const viewer = await open(t, "kim", NO_SOCKETS);
  const { page } = viewer;
  await page.evaluate("player.controls.prefer({ captions: true })");
  await page.locator("#start").click();
  await loadedAt(viewer);
  assert.equal(await page.evaluate(SHOWING), "en");
  await page.locator("#plain").evaluate((video: HTMLVideoElement) => {
    for (const track of Array.from(video.textTracks)) track.mode = "disabled";
  });
  await page.evaluate("window.allowed = true");
  await viewer.watch(1);
  assert.equal(await page.evaluate("player.controls.preferences.captions"), false);
});

test("a page may choose the captions' language there too", async (t) => {
  const viewer = await open(t, "kay", NO_DECODER);
  await loadedAt(viewer);
  await until(viewer.page, `${SHOWING} === "en"`);
  await viewer.page.evaluate(`player.plain.lecture.caption_tracks.push({ language: "es" });
    player.shadowRoot.querySelector("#plain").addTextTrack("subtitles", "", "es");
    player.setAttribute("captions", "es")`);
  assert.equal(await viewer.page.evaluate(SHOWING), "es");
});

test("the next student does not get the place at which the last one left HLS", async (t) => {
  const { page } = await aboutToReturn(t, "lea", []);
  await page.evaluate("player.pause(); player.currentTime = 40");
  await until(page, "player.session && (window.first = player.session)");
  assert.equal(await page.evaluate("player.currentTime"), 40);
  await page.evaluate(`player.token = "${await cluster.convoy("token", "max")}"`);
  await until(page, "player.session && player.session !== first");
  assert.equal(await page.evaluate("player.currentTime"), 0);
});

test("a lecture that was closed waits for Play once it is open again", async (t) => {
  const closable = `const ask = fetch;
  window.fetch = (url, options) =>
    window.shut ? Promise.resolve(new Response("", { status: 403 })) : ask(url, options)`;
  const viewer = await open(t, "ned", `${NO_DECODER}; ${closable}`);
  const { page } = viewer;
  await loadedAt(viewer);
  await page.evaluate("player.currentTime = 20; player.play()");
  await page.evaluate("window.shut = true");
  await page.locator("#plain").dispatchEvent("error");
  await page.getByText("have access").waitFor();
  await page.evaluate("window.shut = false");
  assert((await loadedAt(viewer)) >= 20);
  await page.getByText("have access").waitFor({ state: "hidden" });
  assert(await page.evaluate("player.paused"));
  await page.evaluate("player.play()");
  await until(page, "player.currentTime > 23");
});

test("it needs nothing more from the player's own edge after a WebSocket has failed", async (t) => {
  const viewer = await open(t, "oda", NO_SOCKETS);
  const { page } = viewer;
  await until(
    page,
    `performance.getEntriesByType("resource").some(({ name }) => /hls\\.js/.test(name))`,
  );
  await page.route(/\.js\b/, (route) => route.abort());
  await page.locator("#start").click();
  await until(page, "player.plain && player.currentTime > 1");
});

test("it needs nothing more from the player's own edge once the page has been idle", async (t) => {
  const { page } = await open(t, "olga", `window.allowed = true; ${NO_SOCKETS}`);
  await until(
    page,
    `performance.getEntriesByType("resource").some(({ name }) => /hls\\.js/.test(name))`,
  );
});

async function storedFrames({ page }: Viewer): Promise<number[]> {
  // On a crowded machine the store may be too slow for one look.
  await until(
    page,
    `player.api.start(${lecture}, 100).then(({ places }) => (window.kept = places))`,
  );
  return page.evaluate("kept.map(({ frame }) => frame)");
}

/** HLS plays and has saved, and goes on until the page sets `allowed`. */
async function playingOnHls(t: TestContext, student: string): Promise<Viewer> {
  const viewer = await open(t, student, NO_SOCKETS);
  await viewer.page.locator("#start").click();
  await until(viewer.page, "player.plain?.saver.acknowledged");
  return viewer;
}

test("a browser with no decoders saves its place and what it has played", async (t) => {
  const viewer = await open(t, "uma", NO_DECODER);
  await loadedAt(viewer);
  assert.deepEqual(await storedFrames(viewer), []);
  const { page } = viewer;
  const watched = `player.api.json("places?lectures=${lecture}").then(({ places }) => !!places[${lecture}]?.watched)`;
  await page.evaluate("player.play()");
  await until(page, "player.plain.saver.acknowledged");
  await page.evaluate("player.currentTime = 59");
  await until(page, "player.plain.saver.acknowledged === player.plain.lecture.frames");
  assert.equal(await page.evaluate(watched), false);
  await page.locator("#plain").evaluate((video: HTMLVideoElement) => {
    Object.assign(video, { currentTime: 0, playbackRate: 8 });
    return video.play();
  });
  await until(page, watched);
  await page.evaluate("player.pause(); player.currentTime = 40");
  await until(page, "player.plain.saver.acknowledged === 1000");
  await page.reload();
  assert.equal(await loadedAt(viewer), 40);
  await page.evaluate("player.play()");
  await until(page, "player.plain.saver.acknowledged");
  assert.equal((await storedFrames(viewer)).length, 1);
});

test("there too a link leaves the saved place on offer, and so does taking that", async (t) => {
  const laptop = await open(t, "val", "", 'start="30"');
  await laptop.play();
  const there = await laptop.pauseAndSave();
  const viewer = await open(t, "val", NO_DECODER, 'start="5"');
  const { page } = viewer;
  await loadedAt(viewer);
  await page.evaluate("player.play()");
  await until(page, "player.plain.saver.acknowledged");
  await page.evaluate("player.pause(); player.currentTime = 10");
  await page.getByRole("button", { name: `Continue from 0:${Math.floor(there)}` }).click();
  await until(page, `player.plain.saver.acknowledged > ${25 * there}`);
  await page.getByRole("button", { name: "Continue from 0:10" }).waitFor();
  assert.deepEqual((await storedFrames(viewer)).slice(1), [250]);
});

test("a return in a pause goes on with the same place", async (t) => {
  const viewer = await playingOnHls(t, "pia");
  const { page } = viewer;
  await page.evaluate("player.pause(); player.currentTime = 40; window.allowed = true");
  await until(page, "player.session");
  assert.deepEqual(await storedFrames(viewer), [1000]);
  assert(await page.evaluate("player.paused"));
  await page.evaluate("player.play()");
  await viewer.watch(1);
  assert((await viewer.pauseAndSave()) > 40);
  assert.equal((await storedFrames(viewer)).length, 1);
});

test("that place stays behind one that another device has saved since the pause", async (t) => {
  const viewer = await playingOnHls(t, "quin");
  await viewer.page.evaluate("player.pause(); player.currentTime = 40");
  await until(viewer.page, "player.plain.saver.acknowledged === 1000");
  const laptop = await open(t, "quin", "", 'start="20"');
  await laptop.play();
  const saved = await laptop.pauseAndSave();
  await viewer.page.evaluate("window.allowed = true");
  await until(viewer.page, "player.session");
  assert.deepEqual(await storedFrames(viewer), [Math.round(saved * 25), 1000]);
});

test("a return is no press, and so does not undo an erasure", async (t) => {
  const viewer = await playingOnHls(t, "rui");
  const { page } = viewer;
  await cluster.convoy("positions", "erase", "rui");
  await page.evaluate("player.currentTime = 0; window.allowed = true");
  await until(page, "player.session?.viewing?.place.shownAny && player.session.saver.erased");
  assert.deepEqual(await storedFrames(viewer), []);
});

test("but a press in the browser's controls since the erasure counts", async (t) => {
  const viewer = await playingOnHls(t, "sol");
  const { page } = viewer;
  await page.evaluate("player.pause()");
  await cluster.convoy("positions", "erase", "sol");
  await page.locator("#plain").evaluate((video: HTMLVideoElement) => video.play());
  await page.evaluate("window.allowed = true");
  await viewer.watch(1);
  const saved = await viewer.pauseAndSave();
  assert.deepEqual(await storedFrames(viewer), [Math.round(saved * 25)]);
});
