// Students pause to read the slide.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { writeFile } from "node:fs/promises";
import { after, before, test, type TestContext } from "node:test";
import type { Browser } from "playwright-core";
import { BARS, Cluster } from "./cluster.js";
import { useExactLink } from "./exact-link.js";
import { chromiumOnly, launchBrowser, type PageOptions, Viewer } from "./viewer.js";

const [SMALLEST, SHARPEST] = [480, 1920];

let cluster: Cluster;
let browser: Browser;
let slides: string;
let students = 0;

before(async () => {
  cluster = await Cluster.start();
  browser = await launchBrowser();
  // A page of small print, which needs 650 kbit/s. Bars across it show the frame's number.
  const [file, text, captions] = ["mp4", "txt", "vtt"].map((type) =>
    cluster.path(`slides.${type}`),
  ) as [string, string, string];
  const rows = Array.from(
    { length: 44 },
    (_, row) => `${row}  sum[i] = mass[i] * 68395 + shift[l1] / 0.618;`,
  );
  await writeFile(text, rows.join("\n"));
  const page = `color=white:s=1920x1080:r=25:d=0.04,drawtext=font=monospace:fontsize=20:line_spacing=4:textfile=${text},loop=-1:1`;
  const bars = `color=s=${BARS}x2:r=25,geq=lum='16+219*mod(floor(N/pow(2,X)),2)':cb=128:cr=128,scale=1920:32:flags=neighbor`;
  const picture = ["-filter_complex", `${page}[page];${bars}[bars];[page][bars]overlay=y=524`];
  execFileSync("ffmpeg", [
    "-v",
    "error",
    ...picture,
    "-t",
    "20",
    "-preset",
    "ultrafast",
    "-crf",
    "12",
    file,
  ]);
  await writeFile(captions, "WEBVTT\n\n00:18.000 --> 00:19.000\nEnd\n");
  slides = await cluster.convoy("ingest", file, "--captions", captions, "--language", "en");
  await cluster.convoy("lectures", "edit", slides, "--captions", captions, "--language", "es");
  await cluster.awaitLecture(slides);
});

after(async () => {
  await browser?.close();
  await cluster?.stop();
});

async function open(context: TestContext, options: PageOptions = {}): Promise<Viewer> {
  const token = await cluster.convoy("token", `reader-${++students}`);
  const attributes = `lecture="${slides}" token="${token}"`;
  const viewer = await Viewer.openEmbedded(browser, cluster.origin, attributes, {
    width: 1400,
    ...options,
  });
  context.after(() => viewer.close());
  await viewer.page.locator("#start").waitFor();
  return viewer;
}

/** Chromium's own throttle, which delays WebSockets too. */
async function slowDown({ page }: Viewer, kbit_s: number): Promise<void> {
  const session = await page.context().newCDPSession(page);
  await session.send("Network.enable");
  await session.send("Network.emulateNetworkConditions", {
    ...{ offline: false, latency: 40 },
    ...{ downloadThroughput: 125 * kbit_s, uploadThroughput: -1 },
  });
}

/** Waits until the screen shows that frame, by its pixels, at that width. */
async function shows(viewer: Viewer, frame: number, width: number): Promise<void> {
  await viewer.until(
    ([wanted, bars]) => {
      const canvas = player.shadowRoot!.querySelector("canvas")!;
      const strip = new OffscreenCanvas(bars, 1).getContext("2d")!;
      strip.imageSmoothingEnabled = false;
      strip.drawImage(canvas, 0, 0, bars, 1);
      const reds = strip.getImageData(0, 0, bars, 1).data.filter((_, at) => at % 4 === 0);
      const frame = reds.reduce((sum, red, bit) => sum + (Number(red > 128) << bit), 0);
      const visible = getComputedStyle(canvas).opacity === "1";
      return visible && frame === wanted.frame && canvas.width === wanted.width;
    },
    [{ frame, width }, BARS] as const,
  );
}

/** Returns the frame on the screen. */
async function pause(viewer: Viewer): Promise<number> {
  await viewer.page.evaluate(() => player.pause());
  return viewer.page.evaluate(() => Math.round(player.currentTime * 25) - 1);
}

/** Of the pictures that are painted in the second after `act`. */
async function widthsAfter(viewer: Viewer, act: () => void): Promise<number[]> {
  const before = await viewer.page.evaluate(() => painted.length);
  await viewer.page.evaluate(act);
  await viewer.watch(25);
  const since = await viewer.page.evaluate((from) => painted.slice(from), before);
  return [...new Set(since.map(({ width }) => width))];
}

const slowLink = chromiumOnly("a slow link");

test("a pause just after the start sharpens, and Play goes on sharp from the next frame", async (t) => {
  const viewer = await open(t);
  await viewer.play();
  assert.equal(await viewer.page.evaluate(() => painted[0]?.width), SMALLEST);
  await shows(viewer, await pause(viewer), SHARPEST);
  assert.deepEqual(await widthsAfter(viewer, () => void player.play()), [SHARPEST]);
  assert.deepEqual(await viewer.runStarts(), [0]);
});

test("a paused rewind into small pictures, and each step from there, sharpens", async (t) => {
  const viewer = await open(t);
  await viewer.play();
  await viewer.watch(20);
  await pause(viewer);
  await viewer.page.evaluate(() => (player.currentTime = 0.4));
  await shows(viewer, 10, SHARPEST);
  await viewer.page.keyboard.press(",");
  await shows(viewer, 9, SHARPEST);
  for (const key of [".", ".", "."]) await viewer.page.keyboard.press(key);
  await shows(viewer, 12, SHARPEST);
});

test("a chosen quality holds in any size of player, through seeks and pauses", async (t) => {
  for (const [width, option, pixels] of [
    [1100, -1, SMALLEST],
    [400, 0, SHARPEST],
  ] as const) {
    const viewer = await open(t, { width });
    const { page } = viewer;
    await page.getByLabel("Settings").click();
    const sizes = await page.locator("#quality option").allTextContents();
    const label = sizes.filter((text) => /^\d+p · \d+ MB an hour$/.test(text)).at(option)!;
    await page.getByLabel("Quality").selectOption({ label });
    await page.getByLabel("Settings").click();
    await viewer.play();
    await viewer.watch(60);
    await page.evaluate(() => (player.currentTime = 12));
    await viewer.watch(5);
    await pause(viewer);
    await page.waitForTimeout(500);
    assert.deepEqual(await page.evaluate(() => [...new Set(painted.map((it) => it.width))]), [
      pixels,
    ]);
  }
});

test("a low player fetches no more than its picture shows, however wide it is", async (t) => {
  const viewer = await open(t);
  await viewer.page.evaluate(() => (player.style.height = "220px"));
  await viewer.play();
  const frame = await pause(viewer);
  await viewer.page.waitForTimeout(1000);
  await shows(viewer, frame, SMALLEST);
});

test("a paused picture sharpens when it goes full screen", async (t) => {
  const viewer = await open(t);
  await viewer.page.evaluate(() => (player.style.width = "400px"));
  await viewer.play();
  const frame = await pause(viewer);
  await shows(viewer, frame, SMALLEST);
  await viewer.page.keyboard.press("f");
  await shows(viewer, frame, SHARPEST);
});

test("a pause at any moment after a far seek shows the place, sharp", async (t) => {
  const viewer = await open(t);
  await viewer.play();
  for (const [index, wait] of [0, 5, 20, 60, 100, 300].entries()) {
    const target = 430 - 70 * index;
    const moved = await viewer.page.evaluate(
      async ([frame, time]) => {
        void player.play();
        player.currentTime = frame / 25;
        await new Promise((resolve) => setTimeout(resolve, time));
        player.pause();
        return Math.round(player.currentTime * 25) - frame;
      },
      [target, wait] as const,
    );
    await shows(viewer, target + Math.max(moved - 1, 0), SHARPEST);
  }
});

test("scrubbing before the first play shows the place, and saves nothing", async (t) => {
  const viewer = await open(t);
  await viewer.page.getByLabel("Position").fill("310");
  await shows(viewer, 310, SHARPEST);
  const stored = await cluster.convoy("positions", "export", `reader-${students}`);
  assert.doesNotMatch(stored, /"lecture"/);
  assert(await viewer.page.locator("#start").isHidden());
  assert.deepEqual(await widthsAfter(viewer, () => void player.play()), [SHARPEST]);
});

test("on 5 Mbit/s slides sharpen within 5 s, and stay so at another speed", slowLink, async (t) => {
  const viewer = await open(t, { script: `(${useExactLink.toString()})(5000, 40)` });
  await viewer.play();
  await viewer.until((width) => painted.at(-1)!.width === width, SHARPEST);
  const first = await viewer.page.evaluate(
    (sharp) => painted.find(({ width }) => width === sharp)!,
    SHARPEST,
  );
  t.diagnostic(`sharp from frame ${first.frame}, longest wait ${await viewer.longestWait()} ms`);
  assert(first.frame < 5 * 25, `only from frame ${first.frame}`);
  assert.deepEqual(await widthsAfter(viewer, () => (player.playbackRate = 1.5)), [SHARPEST]);
  await pause(viewer);
  assert.deepEqual(await widthsAfter(viewer, () => void player.play()), [SHARPEST]);
  assert.deepEqual(await viewer.runStarts(), [0]);
});

test("a link too slow for the sharp video still gets a sharp pause", slowLink, async (t) => {
  const viewer = await open(t);
  await slowDown(viewer, 600);
  await viewer.play();
  await shows(viewer, await pause(viewer), SHARPEST);
  assert.deepEqual(await widthsAfter(viewer, () => void player.play()), [SMALLEST]);
  assert.deepEqual(await viewer.runStarts(), [0]);
});

test("no control covers a paused slide, in the page or on a full screen", async (t) => {
  const viewer = await open(t);
  const { page } = viewer;
  await viewer.play();
  await pause(viewer);
  const overlap = (): Promise<number> =>
    page.evaluate(() => {
      const box = (id: string): DOMRect =>
        player.shadowRoot!.getElementById(id)!.getBoundingClientRect();
      return Math.max(box("picture").bottom - box("bar").top, 0);
    });
  assert.equal(await overlap(), 0);
  const { width, height } = (await page.locator("#picture").boundingBox())!;
  assert.equal(Math.round(height), Math.round((width * 9) / 16));
  await page.keyboard.press("f");
  await viewer.until(() => document.fullscreenElement);
  assert.equal(await overlap(), 0);
});

test("a menu that is closed with no choice gives the arrow keys back", async (t) => {
  const viewer = await open(t);
  const { page } = viewer;
  await page.locator("#speed").click();
  await page.keyboard.press("Escape");
  await page.keyboard.press("ArrowRight");
  assert.deepEqual(await page.evaluate(() => [player.currentTime, player.playbackRate]), [5, 1]);
  // A menu that the keyboard reached keeps them.
  await page.locator("#speed").focus();
  await page.keyboard.press("ArrowDown");
  assert.deepEqual(await page.evaluate(() => [player.currentTime, player.playbackRate]), [5, 1.25]);
});

test("a phone has room for going back, and for two languages by name", async (t) => {
  for (const width of [320, 390]) {
    const { page } = await open(t, { width, touch: true });
    await page.keyboard.press("Tab");
    await page.keyboard.press("m");
    await page.locator("#settings").click();
    assert.deepEqual(await page.locator("#language option").allTextContents(), [
      "English",
      "Spanish",
    ]);
    for (const control of ["#back", "#language", "#fullscreen"]) {
      const box = (await page.locator(control).boundingBox())!;
      assert(box.width >= 30 && box.x + box.width <= width - 8, `${control} at ${width}`);
    }
  }
});
