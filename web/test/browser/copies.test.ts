// The download, the link for a television, and HLS where the player cannot run.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, before, test, type TestContext } from "node:test";
import type { Browser } from "playwright-core";
import { BARS, Cluster } from "./cluster.js";
import { allowDownloads, assertAccessible, ingestAlgebra, plainFrame } from "./study.js";
import { launchChromium, type PageOptions, until, Viewer } from "./viewer.js";

const NO_DECODER = "delete window.VideoDecoder";
// As a filter does, the edge answers the handshake with an error.
const NO_SOCKETS = `window.WebSocket = class extends WebSocket {
  constructor(url, protocols) {
    super(url.replace("/v1/watch", "/refused"), protocols);
  }
}`;
// What an edge answers until the copies are `made`.
const NO_COPIES_YET = `const ask = fetch;
window.fetch = async (url, options) => {
  const answer = await ask(url, options);
  if (window.made || !answer.ok) return answer;
  const { headers } = answer;
  if (/lectures.\\d+$/.test(url))
    return Response.json({ ...(await answer.json()), download_bytes: null }, { headers });
  if (!/copies$/.test(url)) return answer;
  window.refusals = (window.refusals ?? 0) + 1;
  return new Response("", { status: 409, headers });
}`;
const SHOWN = `(${plainFrame.toString()})(${BARS})`;

let cluster: Cluster;
let browser: Browser;
let lecture: number;
let forbidden: number;
let students = 0;

before(async () => {
  cluster = await Cluster.start();
  browser = await launchChromium();
  lecture = await ingestAlgebra(cluster);
  forbidden = await cluster.ingest("Kept here", 2, "-an");
  await allowDownloads(cluster, lecture);
});

after(async () => {
  await browser?.close();
  await cluster?.stop();
});

async function open(
  context: TestContext,
  options: PageOptions,
  query = `${lecture}`,
): Promise<Viewer> {
  const token = await cluster.convoy("token", `student-${++students}`);
  const viewer = await Viewer.open(
    browser,
    `${cluster.origin}/?lecture=${query}#token=${cluster.link(token)}`,
    options,
  );
  context.after(() => viewer.close());
  return viewer;
}

function picturesIn(input: string): number {
  const options = "-v error -select_streams v:0 -count_frames -show_entries stream=nb_read_frames";
  return parseInt(
    execFileSync("ffprobe", [...options.split(" "), "-of", "csv=p=0", input]).toString(),
  );
}

test("by keyboard, a student downloads the lecture and copies a link, while it plays on", async (t) => {
  const viewer = await open(t, { width: 360 });
  const { page } = viewer;
  await viewer.play();
  await page.locator("#settings").press("Enter");
  await assertAccessible(page);
  const [file] = await Promise.all([
    page.waitForEvent("download"),
    page.getByText(/^Download \(\d+ MB\)$/).press("Enter"),
  ]);
  assert.equal(file.suggestedFilename(), "Algebra.mp4");
  assert.equal(picturesIn(await file.path()), 1500);

  await page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
  await page.locator("#settings").press("Enter");
  await page.getByText("Copy a link for a TV").press("Enter");
  await page.getByText("any player that takes HLS").waitFor();
  assert.equal(picturesIn(await page.evaluate(() => navigator.clipboard.readText())), 1500);
  await viewer.watch(10);
  assert.deepEqual(await viewer.runStarts(), [0]);
});

test("a browser with no decoder plays HLS in another site's page, from the saved place", async (t) => {
  const attributes = `lecture="${lecture}" token="${await cluster.convoy("token", "ana")}"`;
  const laptop = await Viewer.openEmbedded(browser, cluster.origin, `${attributes} start="20"`);
  t.after(() => laptop.close());
  await laptop.play();
  const saved = await laptop.pauseAndSave();

  const viewer = await Viewer.openEmbedded(browser, cluster.origin, attributes, {
    script: NO_DECODER,
  });
  t.after(() => viewer.close());
  const { page } = viewer;
  await until(page, `Math.abs(${SHOWN} - ${saved * 25}) < 1.5`);
  await page.locator("#plain").press("Space");
  await viewer.until((from) => !player.paused && player.currentTime > from + 1, saved);
  await page.evaluate(() => {
    player.pause();
    player.currentTime = 41;
    player.shadowRoot!.querySelector<HTMLVideoElement>("#plain")!.textTracks[0]!.mode = "showing";
  });
  await until(page, `Math.abs(${SHOWN} - 1025) <= 1`);
  await until(
    page,
    `player.shadowRoot.querySelector("#plain").textTracks[0].activeCues[0]?.text.includes("eigenvalues")`,
  );
});

for (const [lack, script] of Object.entries({ decoder: NO_DECODER, WebSockets: NO_SOCKETS })) {
  test(`a page with no ${lack} waits for copies that are not made yet`, async (t) => {
    const { page } = await open(t, { script: `${script}; ${NO_COPIES_YET}` });
    await until(page, "player?.duration > 0 || player?.loadRefused");
    await page.keyboard.press("x");
    await page.evaluate(() => player.play());
    await until(page, "window.refusals > 0");
    assert(await page.locator("#download").isHidden());
    await page.evaluate("window.made = true");
    await until(page, `${SHOWN} > 10`);
    assert(await page.locator("#download").isVisible());
  });
}

test("on a network that refuses WebSockets it plays HLS, until the student is signed out", async (t) => {
  const { page } = await open(t, { script: NO_SOCKETS, width: 360 }, `${lecture}&t=40`);
  await page.locator("#start").click();
  await page.getByText("so this is a simpler one").waitFor();
  await until(page, `${SHOWN} > 1010`);
  await assertAccessible(page);
  assert(await page.locator("#download").isVisible());
  await cluster.convoy("sign-out", `student-${students}`);
  await until(page, `player.api.json("map").then(() => false, () => true)`);
  await page.evaluate(() => (player.currentTime = 0));
  await page.locator("convoy-player").getByText("You have been signed out").waitFor();
});

test("with no Media Source, as on an iPhone, the browser plays the playlist itself", async (t) => {
  const { page } = await open(
    t,
    { script: `${NO_DECODER}; delete window.MediaSource` },
    `${lecture}&t=30`,
  );
  await page.locator("#plain").press("Shift");
  await page.evaluate(() => player.play());
  await until(page, `${SHOWN} > 760 && ${SHOWN} < 1400`);
  assert(
    (await page.locator("#plain").evaluate((video: HTMLVideoElement) => video.played.start(0))) >
      29,
  );
});

test("a lecture that allows no downloads offers none, and no HLS", async (t) => {
  const { page } = await open(t, {}, `${forbidden}`);
  await page.locator("#settings").click();
  await page.locator("#quality").waitFor();
  assert(await page.locator("#download").isHidden());
  const old = await open(t, { script: NO_DECODER }, `${forbidden}`);
  await old.page.getByText("This browser can’t play the lecture").waitFor();
});

test("an outage is not taken for such a network", async (t) => {
  const viewer = await open(t, {});
  const { page } = viewer;
  await viewer.play();
  const signal = (name: NodeJS.Signals) =>
    Promise.all(["edge-1", "edge-2"].map((edge) => cluster.kill(edge, name)));
  await signal("SIGSTOP");
  t.after(() => signal("SIGCONT"));
  await until(page, "player.probedAt > 0");
  await signal("SIGCONT");
  await viewer.watch(100);
  assert(await page.locator("#plain").isHidden());
});
