// The room for the picture, what a video offers, the choice of quality, and finding a moment.

import assert from "node:assert/strict";
import { createServer } from "node:http";
import { after, before, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Browser, Frame, Page } from "playwright-core";
import { BARS, Cluster, freePort, TONE_HERTZ } from "./cluster.js";
import { assertAccessible, ingestAlgebra, previewedFrame, videoPlays } from "./study.js";
import {
  chromiumOnly,
  launchBrowser,
  type PageOptions,
  shareStream,
  until,
  Viewer,
} from "./viewer.js";

let cluster: Cluster;
let browser: Browser;
let lecture: number;
let students = 0;

before(async () => {
  cluster = await Cluster.start();
  browser = await launchBrowser();
  lecture = await ingestAlgebra(cluster);
});

after(async () => {
  await browser?.close();
  await cluster?.stop();
});

async function address(query = ""): Promise<string> {
  const token = await cluster.convoy("token", `student-${++students}`);
  return `${cluster.origin}/?lecture=${lecture}${query}#token=${cluster.link(token)}`;
}

async function open(context: TestContext, options?: PageOptions, query?: string): Promise<Viewer> {
  const viewer = await Viewer.open(browser, await address(query), options);
  context.after(() => viewer.close());
  await viewer.page.locator("#frame.ready").waitFor();
  return viewer;
}

/** As Moodle frames it: with leave for neither the clipboard nor a wake lock. */
async function openInFrame(context: TestContext): Promise<[Page, Frame]> {
  const body = `<body style="margin:0"><iframe name=tool src="${await address()}" width=1280 height=400
    style="border:0" allow="autoplay"></iframe><input>`;
  const port = await freePort();
  const site = createServer((_, answer) => answer.setHeader("Content-Type", "text/html").end(body));
  await new Promise<void>((resolve) => site.listen(port, "127.0.0.1", resolve));
  const viewer = await Viewer.open(browser, `http://127.0.0.1:${port}/`, { width: 1280 });
  context.after(() => (site.close().closeAllConnections(), viewer.close()));
  await viewer.page.frameLocator("iframe").locator("#frame.ready").waitFor();
  return [viewer.page, viewer.page.frames()[1]!];
}

function pictureIs(wide: number): boolean {
  const { width, height } = player.shadowRoot!.querySelector("#picture")!.getBoundingClientRect();
  return Math.round(Math.min(width, (height * 16) / 9)) === wide;
}

test("in a course page's frame the player is alone, keeps the screen awake, and copies a link", async (t) => {
  const [page, frame] = await openInFrame(t);
  await assertAccessible(frame);
  await frame.locator("#start").click();
  await until(frame, pictureIs, 711);
  await until(frame, videoPlays);
  assert.equal(await frame.evaluate(() => document.documentElement.scrollHeight), 400);
  await frame.locator("#link").click();
  await frame.getByText("Link copied.").waitFor();
  await page.locator("input").press("Control+v");
  assert.match(await page.locator("input").inputValue(), /\?lecture=100000&t=\d+$/);
  await frame.locator("#play").click();
  await until(frame, () => player.shadowRoot!.querySelector("video")!.paused);
  await frame.getByRole("link", { name: "All lectures" }).click();
  await frame.locator("#lectures").getByText("Algebra").waitFor();
});

test("a phone with no full screen fills its window, when asked or when turned", async (t) => {
  const script = "delete Document.prototype.fullscreenEnabled";
  const viewer = await open(t, { width: 390, script });
  const { page } = viewer;
  await viewer.play();
  await page.getByLabel("Full screen").click();
  assert.deepEqual(await page.locator("#frame").boundingBox(), {
    x: 0,
    y: 0,
    width: await page.evaluate(() => document.body.clientWidth),
    height: 800,
  });
  await page.keyboard.press("Escape");
  assert((await page.locator("#frame").boundingBox())!.height < 300);
  await page.setViewportSize({ width: 750, height: 342 });
  await viewer.until(pictureIs, 608);
});

test(
  "the picture floats, moves while the page gets no refreshes, and obeys its window's button",
  chromiumOnly("picture in picture"),
  async (t) => {
    const script = `const draw = requestAnimationFrame;
    window.requestAnimationFrame = (run) => draw(() => window.unseen || run());`;
    const viewer = await open(t, { script });
    const { page } = viewer;
    await page.keyboard.press("c");
    await page.keyboard.press("p");
    await viewer.until(() => document.pictureInPictureElement === player);
    assert(await page.evaluate(() => player.paused), "floating is no play");
    const video = page.locator("#mirror");
    // The window has a play button once it has taken the picture.
    await viewer.until(() => player.shadowRoot!.querySelector("video")!.paused);
    await video.evaluate((it: HTMLVideoElement) => void it.play());
    await viewer.watch(5);
    await page.evaluate("unseen = true");
    const shown = await video.evaluate(
      (it: HTMLVideoElement) => it.getVideoPlaybackQuality().totalVideoFrames,
    );
    await viewer.watch(50);
    const later = await video.evaluate(
      (it: HTMLVideoElement) => it.getVideoPlaybackQuality().totalVideoFrames,
    );
    assert(later - shown > 10, `the video got ${later - shown} of 50 frames`);
    assert.deepEqual(await viewer.runStarts(), [0]);
    await video.evaluate((it: HTMLVideoElement) => it.pause());
    await viewer.until(() => player.paused);
    await page.keyboard.press("p");
    await viewer.until(() => !document.pictureInPictureElement);
  },
);

test("sound alone goes on from the same frame and place, and is remembered", async (t) => {
  const viewer = await open(t);
  const { page } = viewer;
  await viewer.play();
  await viewer.watch(10);
  const sound = (await page.evaluate(() => player.session!.lecture.sound_rendition))!.id;
  await page.getByLabel("Settings").click();
  await assertAccessible(page);
  await page.getByLabel("Quality").selectOption(String(sound));
  await viewer.until((id) => player.diagnostics?.rendition === id, sound);
  await viewer.watch(100);
  assert(Math.abs((await viewer.pitch()) - TONE_HERTZ) < 10);
  await page.locator("#captions").getByText("Line at").waitFor();
  assert(!(await page.evaluate(videoPlays)), "a listener's screen may sleep");

  await page.getByLabel("Quality").selectOption("");
  await viewer.until(() => painted.at(-1)!.pixels === painted.at(-1)!.frame);
  assert.deepEqual(await viewer.runStarts(false), [0]);
  await viewer.pauseAndSave();
  assert.deepEqual(await page.evaluate(() => player.session!.offers), []);

  await page.getByLabel("Quality").selectOption(String(sound));
  await page.reload();
  await viewer.play();
  assert.equal((await viewer.diagnostics()).rendition, sound);
  await viewer.pauseAndSave();
  const frame = await page.evaluate(() => painted.at(-1)!.frame);
  await page.getByLabel("Settings").click();
  await page.getByLabel("Quality").selectOption("0");
  await until(page, `(${previewedFrame.toString()})(${BARS}, "#picture") === ${frame}`);
  await page.locator("#play").click();
  await viewer.watch(5);
  assert(await page.evaluate(() => painted.at(-1)!.pixels === painted.at(-1)!.frame));
});

test("two listeners merge", async (t) => {
  const script = `localStorage.setItem("convoy.player.v1", '{"quality": "sound"}')`;
  const [first, second] = [await open(t, { script }), await open(t, { script })];
  await Promise.all([first.play(), sleep(300).then(() => second.play())]);
  await shareStream(first, second);
  for (const listener of [first, second]) {
    assert(await listener.page.evaluate(() => player.session!.soundOnly));
    assert.deepEqual(await listener.runStarts(false), [0]);
  }
});

test("pointing and dragging show pictures and chapters, and ask for no stream", async (t) => {
  const script = `window.plays = 0;
    window.WebSocket = class extends WebSocket {
      constructor(url, protocols) { super(url, protocols); plays += url.includes("first="); }
      send(text) { plays += text.includes('"play"'); super.send(text); }
    }`;
  const viewer = await open(t, { script });
  const { page } = viewer;
  const { x, y, width } = (await page.getByLabel("Position").boundingBox())!;
  const shows = async (second: number, chapter: string): Promise<void> => {
    await page.mouse.move(x + ((second + 1) / 60) * width, y + 12, { steps: 5 });
    await until(page, `(${previewedFrame.toString()})(${BARS}) === ${25 * second}`);
    await page.locator("#preview").getByText(chapter).waitFor();
  };
  await shows(10, "Vectors");
  await page.mouse.down();
  await shows(44, "Matrices");
  assert.equal(await page.evaluate("plays"), 0);
  await page.mouse.up();
  await viewer.until(() => Math.abs(player.currentTime - 45) < 1 && painted.length > 0);
  assert((await page.evaluate<number>("plays")) > 0);
});

test(
  "a swipe that scrolls from the bar does not seek, and a drag then does",
  chromiumOnly("touch"),
  async (t) => {
    const viewer = await open(t, { width: 390, touch: true });
    const { page } = viewer;
    const input = await page.context().newCDPSession(page);
    const swipe = async (across: number, down: number, hook = 0): Promise<void> => {
      const top = (await page.getByLabel("Position").boundingBox())!.y + 12;
      for (let step = 0; step <= 10; step++) {
        const touchPoints = [{ x: 200 + step * across + (step && hook), y: top + step * down }];
        await input.send("Input.dispatchTouchEvent", {
          type: step ? "touchMove" : "touchStart",
          touchPoints,
        });
      }
      await sleep(200);
      await input.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [] });
      await sleep(200);
    };
    await swipe(1, -10);
    assert.deepEqual(await page.evaluate(() => [scrollY > 0, player.currentTime]), [true, 0]);
    // A thumb that sets out sideways gets no scroll from the browser.
    await swipe(0, -6, 20);
    assert.equal(await page.evaluate(() => player.currentTime), 0);
    await swipe(10, 0);
    await viewer.until(() => player.currentTime > 40);
  },
);

test("by keyboard alone, the transcript follows, seeks and finds, and chapters seek", async (t) => {
  const viewer = await open(t, {}, "&t=50");
  const { page } = viewer;
  const press = async (keys: string): Promise<void> => {
    for (const key of keys.split(" ")) await page.keyboard.press(key);
  };
  await press("t");
  const current = page.locator("#transcript [aria-current]");
  await current.getByText("Line at second 50").waitFor();
  const [line, list] = [
    (await current.boundingBox())!,
    (await page.locator("#transcript").boundingBox())!,
  ];
  assert(line.y >= list.y && line.y + line.height <= list.y + list.height, "it is out of sight");
  await assertAccessible(page);
  await page.getByLabel("Full screen").focus();
  await press("Tab Tab Tab Tab Tab ArrowUp ArrowUp Enter");
  await viewer.until(() => painted.at(-1)?.pixels === 46 * 25);
  await press("Shift+Tab");
  await page.keyboard.type("for Éigen");
  assert.deepEqual(await page.locator("#transcript li").allTextContents(), [
    "0:40 Now for eigenvalues <b>",
  ]);
  await press("Tab Space");
  await viewer.until(() => player.currentTime === 40 && !document.fullscreenElement);
  await press("Shift+Tab Shift+Tab Shift+Tab Enter");
  await page.locator("#chapters [aria-current]").getByText("Matrices").waitFor();
  await press("Tab Tab Enter Escape");
  await viewer.until(() => player.currentTime === 30);
  await page.locator("#contents[aria-expanded=false]:focus").waitFor();
});

test("the chapters are there for the very next key", async (t) => {
  const { page } = await open(t);
  await page.locator("#contents").click();
  const shown = await page.locator("#panel").evaluate((panel) => {
    panel.querySelector<HTMLElement>("#chapters-tab")!.click();
    return panel.querySelector("#chapters button")!.clientWidth > 0;
  });
  assert(shown);
});

test("the keys go on working after the panel closes, if the bar has no room for its button", async (t) => {
  const { page } = await open(t, { width: 360 });
  for (const key of ["m", "t"]) await page.keyboard.press(key);
  assert(await page.locator("#contents").isHidden());
  await page.locator("#close").press("Enter");
  assert.equal(await page.evaluate(() => player.shadowRoot!.activeElement?.id), "settings");
});

test("on a phone the transcript opens under the picture, and every control fits", async (t) => {
  for (const width of [320, 360, 390]) {
    const viewer = await open(t, { width }, "&lang=pt");
    const { page } = viewer;
    await page.locator("#contents").click();
    await page.locator("#transcript").getByText("second 2", { exact: false }).first().click();
    await viewer.until(() => player.currentTime === 2);
    assert(await page.evaluate(pictureIs, await page.evaluate(() => document.body.clientWidth)));
    const { x, width: wide } = (await page.locator("#fullscreen").boundingBox())!;
    assert(wide >= 30 && x + wide <= width);
    if (width === 320) await assertAccessible(page);
  }
});

test("the pages speak the launch's language, else the browser's, else English", async (t) => {
  const speaking = (...tags: string[]): PageOptions => ({
    script: `Object.defineProperty(navigator, "languages", { value: ${JSON.stringify(tags)} })`,
  });
  for (const [options, query, language, play, signOut] of [
    [speaking("de", "es-MX"), "", "es", "Reproducir", "Cerrar sesión"],
    [speaking("es"), "&lang=pt_BR", "pt", "Reproduzir", "Sair"],
    [speaking("de"), "&lang=constructor", "en", "Play", "Sign out"],
  ] as const) {
    const { page } = await open(t, options, query);
    assert.equal(await page.locator("#invitation").textContent(), play);
    await page.locator("#home").click();
    await page.reload();
    await page.getByRole("button", { name: signOut }).waitFor();
    assert.equal(await page.locator("html").getAttribute("lang"), language);
  }
  const refused = await Viewer.open(browser, `${cluster.origin}/?lang=es#token=stale`);
  t.after(() => refused.close());
  await refused.page.getByText("No se aceptó tu sesión (malformed).").waitFor();
});
