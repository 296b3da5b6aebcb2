import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { after, before, test, type TestContext } from "node:test";
import type { Browser } from "playwright-core";
import { Cluster, TONE_HERTZ } from "./cluster.js";
import { chromiumOnly, launchBrowser, shareStream, Viewer } from "./viewer.js";

const TITLE = `<img src=x onerror="alert(1)"> & "Fourier"`;
const CAPTIONS = `WEBVTT

00:10.000 --> 00:20.000
<i>First</i> cue <script>alert(1)</script>

01:00.000 --> 01:10.000
Second cue
`;

let cluster: Cluster;
let browser: Browser;
let lecture: number;
let soundOnly: number;
let students = 0;

before(async () => {
  cluster = await Cluster.start();
  browser = await launchBrowser();
  lecture = await cluster.ingest(TITLE, 160, "-c:a aac", CAPTIONS);
  soundOnly = await cluster.ingest("Radio", 20, "-vn");
});

after(async () => {
  await browser?.close();
  await cluster?.stop();
});

function newToken(...options: string[]): Promise<string> {
  return cluster.convoy("token", `student-${++students}`, ...options);
}

async function embed(context: TestContext, attributes: string, token?: string): Promise<Viewer> {
  const all = `${attributes} token="${token ?? (await newToken())}"`;
  const viewer = await Viewer.openEmbedded(browser, cluster.origin, all);
  context.after(() => viewer.close());
  return viewer;
}

async function assertSoundIsRight(context: TestContext, viewer: Viewer): Promise<void> {
  const [lag, pitch] = [await viewer.soundLag(), await viewer.pitch()];
  context.diagnostic(`sound trails the picture by ${lag.toFixed(0)} ms, at ${pitch.toFixed(1)} Hz`);
  // Steering without the stretcher would move the pitch by 4%.
  assert(Math.abs(pitch / TONE_HERTZ - 1) < 0.01);
  assert(Math.abs(lag) < 100);
}

test("a seek shows exactly its frame, playing or paused, from the cluster or the buffer", async (t) => {
  const viewer = await embed(t, `lecture="${lecture}" start="0:04.52"`);
  await viewer.play();
  for (const frame of [2024, 1000, 3001, 2999]) {
    await viewer.watch(10);
    await viewer.page.evaluate((time) => (player.currentTime = time), frame / 25);
    await viewer.until((wanted) => painted.some((at) => at.frame === wanted), frame);
  }
  await viewer.watch(10);
  await viewer.page.keyboard.press("k");
  await viewer.page.evaluate(() => (player.currentTime = 517 / 25));
  await viewer.until(() => painted.at(-1)?.frame === 517);
  await viewer.page.keyboard.press(",");
  await viewer.until(() => painted.at(-1)?.frame === 516);
  assert.deepEqual(await viewer.runStarts(), [113, 2024, 1000, 3001, 2999, 517, 516]);
});

test("a drag along the scrub bar seeks once, where it ends", async (t) => {
  const viewer = await embed(t, `lecture="${lecture}"`);
  await viewer.play();
  const { x, y, width } = (await viewer.page.getByLabel("Position").boundingBox())!;
  const { mouse } = viewer.page;
  await mouse.move(x + width / 4, y + 12);
  await mouse.down();
  await viewer.watch(10);
  await mouse.move(x + width / 2, y + 12, { steps: 5 });
  await mouse.up();
  await viewer.until(() => painted.at(-1)!.frame > 1900);
  const starts = await viewer.runStarts();
  assert.deepEqual(
    starts.map((frame) => Math.round(frame / 50)),
    [0, 40],
  );
});

test("a cancelled touch on the bar leaves the time running", chromiumOnly("touch"), async (t) => {
  const attributes = `lecture="${lecture}" token="${await newToken()}"`;
  const viewer = await Viewer.openEmbedded(browser, cluster.origin, attributes, { touch: true });
  t.after(() => viewer.close());
  await viewer.play();
  const { page } = viewer;
  const { x, y, width } = (await page.getByLabel("Position").boundingBox())!;
  const screen = await page.context().newCDPSession(page);
  const touchPoints = [{ x: x + width / 2, y: y + 12 }];
  await screen.send("Input.dispatchTouchEvent", { type: "touchStart", touchPoints });
  await page.locator("#now", { hasText: /1:[12]/ }).waitFor();
  await screen.send("Input.dispatchTouchEvent", { type: "touchCancel", touchPoints: [] });
  await viewer.watch(5);
  assert.match(await page.locator("#now").innerText(), /^0:/);
  assert.deepEqual(await viewer.runStarts(), [0]);
});

test("a step by one frame counts from a seek, after the lecture was closed for a moment", async (t) => {
  const viewer = await embed(t, `lecture="${lecture}"`);
  await viewer.play();
  await viewer.pauseAndSave();
  await viewer.page.evaluate(() => player.session!.viewing!.onRefused("not_found", 0));
  for (const key of ["5", ".", "."]) await viewer.page.keyboard.press(key);
  assert.equal(await viewer.page.evaluate(() => player.currentTime), 2002 / 25);
});

test("speed changes keep every frame, the pitch, and the sound in step", async (t) => {
  const viewer = await embed(t, `lecture="${lecture}"`);
  await viewer.play();
  for (const speed of ["2×", "0.75×"]) {
    await viewer.page.getByLabel("Speed").selectOption({ label: speed });
    await viewer.watch(40);
    await assertSoundIsRight(t, viewer);
    const gaps = await viewer.page.evaluate(() =>
      painted.slice(-50).map(({ at }, index) => (at - painted.at(index - 60)!.at) / 10),
    );
    const period = gaps.sort((a, b) => a - b)[25]!;
    assert(Math.abs((period * parseFloat(speed)) / 40 - 1) < 0.12, `${period} ms at ${speed}`);
  }
  assert.deepEqual(await viewer.runStarts(), [0]);
});

test("captions follow the picture, stay text, and can be switched off", async (t) => {
  const { page } = await embed(t, `lecture="${lecture}" start="9"`);
  await page.locator("#start").click();
  await page.locator("#captions i", { hasText: "First" }).waitFor();
  assert.equal(await page.locator("#captions script").count(), 0);
  await page.keyboard.press("4");
  await page.getByText("Second cue").waitFor();
  await page.keyboard.press("c");
  await page.getByRole("button", { name: "Captions", pressed: false }).waitFor();
  assert(await page.getByText("Second cue").isHidden());
});

test("a second device continues where the first paused, and the first is told", async (t) => {
  const token = await newToken();
  const laptop = await embed(t, `lecture="${lecture}" start="70"`, token);
  await laptop.play();
  await laptop.watch(20);
  await laptop.page.getByRole("button", { name: "Pause" }).click();
  await laptop.until(() => player.diagnostics?.saved === player.currentTime);
  const position = Math.round(await laptop.page.evaluate(() => player.currentTime * 25));

  const phone = await embed(t, `lecture="${lecture}"`, token);
  await phone.page.getByText(/Play from 1:1\d/).waitFor();
  await phone.play();
  assert.deepEqual(await phone.runStarts(), [position]);
  await phone.page.keyboard.press("8");
  await phone.until(() => player.diagnostics!.saved! > 120);

  await laptop.page.evaluate(() => dispatchEvent(new Event("focus")));
  await laptop.page.getByText(/You reached 2:\d\d/).waitFor();
  await laptop.page.getByRole("button", { name: "Play", exact: true }).click();
  await laptop.until((left) => player.diagnostics!.saved! * 25 > left, position);
  await phone.page.getByText(/You reached 1:1\d in another tab/).waitFor();
  assert(await phone.page.evaluate(() => !player.paused));
});

test("the end can be reached, and the lecture watched again", async (t) => {
  const viewer = await embed(t, `lecture="${lecture}" start="159"`);
  await viewer.play();
  await viewer.until(() => painted.at(-1)?.frame === 3999);
  await viewer.page.getByText("Watch again").click();
  await viewer.watch(5);
  assert.deepEqual(await viewer.runStarts(), [3975, 0]);
});

test("sound alone plays", async (t) => {
  const viewer = await embed(t, `lecture="${soundOnly}" start="3"`);
  await viewer.play();
  await viewer.page.getByText("Radio").waitFor();
  await assertSoundIsRight(t, viewer);
});

/** In every rendition, this share of the way through. */
async function flipBit(id: number, share: number): Promise<void> {
  for (const file of await cluster.framesFiles(id)) {
    const frames = await readFile(file);
    frames[Math.floor((frames.length - 1) * share)]! ^= 1;
    await writeFile(file, frames);
  }
}

test("a damaged file stalls with a message, and plays on once it is restored", async (t) => {
  await flipBit(lecture, 1);
  const viewer = await embed(t, `lecture="${lecture}" start="157"`);
  await viewer.play();
  await viewer.page.getByRole("status").getByText("can’t be played").waitFor();
  // The flipped bit is in the last frame.
  assert(await viewer.page.evaluate(() => painted.every(({ frame }) => frame < 3999)));
  assert.deepEqual(await viewer.runStarts(), [3925]);
  await flipBit(lecture, 1);
  await viewer.until(() => painted.at(-1)?.frame === 3999);
  assert.deepEqual(await viewer.runStarts(), [3925]);
});

test("a student can skip a damaged part, and is told when the lecture is removed", async (t) => {
  const doomed = await cluster.ingest("Doomed", 60, "-an");
  await flipBit(doomed, 0.1);
  const viewer = await embed(t, `lecture="${doomed}"`);
  await viewer.play();
  await viewer.page.getByRole("button", { name: "Skip ahead" }).click();
  await viewer.watch(10);
  assert.equal((await viewer.runStarts()).length, 2);
  await cluster.convoy("lectures", "remove", String(doomed));
  await viewer.page.getByRole("status").getByText("isn’t available").waitFor();
  assert(await viewer.page.evaluate(() => player.paused));
});

test("a refusal is put in plain words", async (t) => {
  const cases = [
    [`lecture="${lecture}"`, await newToken("--lectures", "5"), "don’t have access"],
    [`lecture="../map"`, await newToken(), "isn’t available"],
    [`lecture="99999"`, await newToken(), "isn’t available"],
    [`lecture="${lecture}"`, "stale", "sign-in is incomplete or damaged"],
  ] as const;
  for (const [attributes, token, words] of cases) {
    const { page } = await embed(t, attributes, token);
    await page.getByRole("status").getByText(words).waitFor();
  }
});

test("a refused token is replaced through the page's hook", async (t) => {
  const viewer = await embed(t, "", "stale");
  await viewer.page.evaluate(
    (token) => {
      player.refreshToken = () => Promise.resolve(token);
      player.setAttribute("lecture", "3");
    },
    await newToken(),
  );
  await viewer.play();
  await viewer.watch(10);
  assert.deepEqual(await viewer.runStarts(false), [0]);
});

test("the catalogue lists what the token permits, keeps titles as text, and fits a phone", async (t) => {
  const token = await newToken("--lectures", String(lecture));
  const viewer = await Viewer.open(browser, `${cluster.origin}/#token=${cluster.link(token)}`, {
    width: 320,
  });
  t.after(() => viewer.close());
  const { page } = viewer;
  await page.locator("#lectures img:not([hidden])").waitFor();
  assert.deepEqual(await page.locator(".name").allTextContents(), [TITLE]);
  assert.equal(page.url(), `${cluster.origin}/`);
  await page.locator(".name").click();
  await viewer.watch(5);
  assert.equal(await page.title(), TITLE);
  const edge = await page.getByLabel("Full screen").boundingBox();
  assert(edge && edge.x + edge.width <= 320);
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 320);

  const tab = await page.context().newPage();
  await tab.goto(`${cluster.origin}/?lecture=${lecture}&t=1m23s#token=${cluster.link(token)}`);
  await tab.getByText("Play from 1:23").waitFor();
});

// Last, as the cluster does not get its nodes back.
test("two viewers merge, and see every picture through a drain and two crashes", async (t) => {
  const first = await embed(t, `lecture="${lecture}"`);
  const second = await embed(t, `lecture="${lecture}"`);
  await second.until(() => player.duration > 0);
  await first.play();
  await first.watch(40);
  // A click can take seconds on a crowded machine, and each of them takes 12 s to steer away.
  await second.page.evaluate(() => player.play());
  await second.watch(1);
  assert.notEqual((await first.diagnostics()).stream, (await second.diagnostics()).stream);
  const viewers = [first, second];
  for (const viewer of viewers) await assertSoundIsRight(t, viewer);

  const drained = await shareStream(first, second);
  await cluster.convoy("drain", await cluster.nameOf(drained));
  for (const viewer of viewers) await viewer.leave(drained);
  await cluster.convoy("undrain", await cluster.nameOf(drained));
  await cluster.kill(await cluster.convoy("stats", "--busiest", "stream"));
  for (const viewer of viewers) await viewer.outlastBuffer();
  await first.until(() => player.diagnostics?.edge);
  const killed = (await first.diagnostics()).edge!;
  await cluster.kill(await cluster.nameOf(killed));
  for (const viewer of viewers) await viewer.leave(killed);

  await assertSoundIsRight(t, second);
  for (const viewer of viewers) {
    assert.deepEqual(await viewer.runStarts(), [0]);
    t.diagnostic(`the longest wait between two frames was ${await viewer.longestWait()} ms`);
  }
});
