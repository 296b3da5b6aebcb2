// The student's pages show the true place, picture and language.

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { after, before, test, type TestContext } from "node:test";
import type { Browser, Locator } from "playwright-core";
import { en } from "../../player/words/en.js";
import { es } from "../../player/words/es.js";
import { pt } from "../../player/words/pt.js";
import { BARS, Cluster } from "./cluster.js";
import { ingestAlgebra, previewedFrame } from "./study.js";
import { launchChromium, until, Viewer } from "./viewer.js";

let cluster: Cluster;
let browser: Browser;
let algebra: number;
let brief: number;
let students = 0;

before(async () => {
  cluster = await Cluster.start([], 1);
  browser = await launchChromium();
  algebra = await inCourse(await ingestAlgebra(cluster));
  brief = await inCourse(await cluster.ingest("Brief", 10, "-an"));
  const spanish = cluster.path("es.vtt");
  await writeFile(spanish, "WEBVTT\n\n00:40.000 --> 00:59.000\nLos autovalores\n");
  await cluster.convoy("lectures", "edit", `${algebra}`, "--captions", spanish, "--language", "es");
});

after(async () => {
  await browser?.close();
  await cluster?.stop();
});

async function inCourse(lecture: number): Promise<number> {
  await cluster.convoy("lectures", "edit", `${lecture}`, "--course", "BIG-1");
  await cluster.awaitLecture(`${lecture}`, "--course", "BIG-1");
  return lecture;
}

async function open(t: TestContext, query: string, student = `s-${++students}`): Promise<Viewer> {
  const token = await cluster.convoy("token", student, "--course", "BIG-1");
  const viewer = await Viewer.open(
    browser,
    `${cluster.origin}/?${query}#token=${cluster.link(token)}`,
  );
  t.after(() => viewer.close());
  if (query.includes("lecture=")) await viewer.page.locator("#frame.ready").waitFor();
  return viewer;
}

/** Returns once the viewer's edge knows of it. */
async function trimUnder(viewer: Viewer, first: number, end: number): Promise<void> {
  const { id, recording } = await viewer.page.evaluate(() => player.session!.lecture);
  const config = await readFile(cluster.path("convoy.toml"), "utf8");
  const studio = /\[nodes\.studio-1\][^]*?\nlisten = "(.+)"/.exec(config)![1]!;
  const address = `http://${studio}/v1/studio/lectures/${id}?course=BIG-1`;
  const token = await cluster.convoy("token", "teacher", "--course", "BIG-1", "--teacher");
  const headers = { Authorization: `Bearer ${token}` };
  const { revision } = (await (await fetch(address, { headers })).json()) as { revision: string };
  const body = JSON.stringify({ trim: { first, end } });
  const answer = await fetch(`${address}&revision=${revision}`, { method: "PATCH", headers, body });
  assert(answer.ok, await answer.text());
  await until(
    viewer.page,
    `player.api.json("lectures/${id}").then((now) => now.recording !== ${recording})`,
  );
}

/** Returns the first frame that then shows. */
async function playIt(viewer: Viewer): Promise<number> {
  await viewer.page.evaluate(() => player.addEventListener("ready", () => (painted.length = 0)));
  await viewer.page.getByRole("button", { name: "Play it" }).click();
  await viewer.until(() => player.session?.viewing?.playhead.moving && painted.length > 0);
  return viewer.page.evaluate(() => painted[0]!.frame);
}

/** The page pauses by itself at that time, however slow the test is. Returns the saved place. */
async function playUntil(viewer: Viewer, seconds: number): Promise<number> {
  await viewer.page.evaluate((last) => {
    player.playbackRate = 2;
    player.addEventListener("frame", function onFrame(event) {
      if ((event as CustomEvent<number>).detail < last) return;
      player.removeEventListener("frame", onFrame);
      player.pause();
    });
  }, 25 * seconds);
  await viewer.page.locator("#start").click();
  await viewer.until((time) => player.paused && player.currentTime >= time, seconds);
  return viewer.pauseAndSave();
}

/** Plays the lecture to its end. */
async function finish(viewer: Viewer): Promise<void> {
  await viewer.page.evaluate(() => (player.playbackRate = 2));
  await viewer.page.locator("#start").click();
  await viewer.until(() => player.diagnostics?.saved === player.duration);
}

/** In the same tab, which stays signed in. */
async function follow({ page }: Viewer, query: string): Promise<void> {
  await page.goto(`${cluster.origin}/?${query}`);
  if (query.includes("lecture=")) await page.locator("#frame.ready").waitFor();
}

function progressOf({ page }: Viewer, lecture: number): Locator {
  return page.locator(`#lectures a[href$="lecture=${lecture}"] .progress`);
}

test("after a trim, Play it goes on from a link's moment or a seek, and digits follow the bar", async (t) => {
  const lecture = await inCourse(await cluster.ingest("Trimmed", 30, "-an"));
  const viewer = await open(t, `lecture=${lecture}&t=12`);
  const { page } = viewer;
  await trimUnder(viewer, 0, 740);
  await page.locator("#start").click();
  assert.equal(await playIt(viewer), 300);

  await viewer.pauseAndSave();
  await trimUnder(viewer, 100, 600);
  await page.evaluate(() => (player.currentTime = 5));
  await page.getByRole("button", { name: "Play it" }).waitFor();
  await page.evaluate(() => (player.currentTime = 6));
  assert.equal(await playIt(viewer), 150);

  await viewer.pauseAndSave();
  await page.keyboard.press("5");
  assert.equal(await page.evaluate(() => player.currentTime), 14);
});

test("a pause just after leaving the sound alone shows the picture", async (t) => {
  const viewer = await open(t, `lecture=${algebra}`);
  const { page } = viewer;
  const prefer = (quality: string): string => `player.controls.prefer({ quality: "${quality}" })`;
  await page.evaluate(prefer("sound"));
  await viewer.play();
  await viewer.watch(10);
  await page.evaluate(`${prefer("automatic")}; (async () => {
    while (player.session.viewing.jumping) await new Promise((go) => setTimeout(go));
    player.pause();
  })()`);
  await viewer.until(() => !player.session!.soundOnly);
  const shown = `(${previewedFrame.toString()})(${BARS}, "#picture")`;
  await until(page, `${shown} === player.session.pictured`);
});

test("a picture that floats in a pause has its caption, follows a seek, and comes back clean", async (t) => {
  const viewer = await open(t, `lecture=${algebra}`);
  const { page } = viewer;
  // The bars run from top to bottom, unless a caption lies over them.
  const captioned = (wanted: boolean): boolean => {
    const canvas = player.shadowRoot!.querySelector("canvas")!;
    const row = (y: number): string =>
      canvas.getContext("2d")!.getImageData(0, y, canvas.width, 1).data.join();
    const inked = row(Math.round(canvas.height - canvas.width / 26)).split(",");
    return (
      row(9)
        .split(",")
        .some((value, at) => Math.abs(+value - +inked[at]!) > 128) === wanted
    );
  };
  const rests = (): boolean => player.shadowRoot!.querySelector("video")!.paused;
  await page.evaluate(() => (player.currentTime = 11));
  await viewer.until(() => painted.at(-1)?.frame === 275);
  await page.keyboard.press("p");
  await viewer.until(captioned, true);
  await viewer.until(rests);
  await page.evaluate(`player.shadowRoot.querySelector("video")
    .addEventListener("playing", () => (window.caughtUpAt = painted.at(-1).frame))`);
  await page.evaluate(() => (player.currentTime = 31));
  await until(page, "window.caughtUpAt === 775");
  await viewer.until(rests);
  assert(await page.evaluate(() => player.paused));
  await page.keyboard.press("p");
  await viewer.until(captioned, false);
});

test("a paused player does not hide what was watched on another device since", async (t) => {
  const laptop = await open(t, `lecture=${brief}&t=1`, "ada");
  await playUntil(laptop, 1);
  await finish(await open(t, `lecture=${brief}&t=0`, "ada"));
  await laptop.page.evaluate(() => document.dispatchEvent(new Event("visibilitychange")));
  await laptop.page.locator("#home").click();
  await progressOf(laptop, brief).getByText("Watched", { exact: true }).waitFor();
});

test("four looks at other moments leave the place that was watched to, where the page opens", async (t) => {
  const viewer = await open(t, `lecture=${algebra}`);
  const place = Math.floor(await playUntil(viewer, 31));
  for (const moment of [1, 6, 11, 16]) {
    await follow(viewer, `lecture=${algebra}&t=${moment}`);
    await playUntil(viewer, moment + 1);
  }
  await follow(viewer, `lecture=${algebra}`);
  await viewer.page.getByText(`Play from 0:${place}`).click();
  await viewer.until((time) => painted.some(({ frame }) => frame >= 25 * time), place);
});

test("a finished lecture stays watched when its card is pressed, and after a look, on every device", async (t) => {
  const viewer = await open(t, `lecture=${brief}`, "dan");
  const { page } = viewer;
  const expectWatched = async (device: Viewer): Promise<void> => {
    await progressOf(device, brief).getByText("Watched", { exact: true }).waitFor();
    assert(await device.page.locator("#continue").isHidden());
  };
  await finish(viewer);
  await page.locator("#home").click();
  await expectWatched(viewer);
  await page.evaluate(() => addEventListener("frame", () => player.pause(), true));
  await progressOf(viewer, brief).click();
  await viewer.until(() => player?.paused && player.diagnostics?.saved === player.currentTime);
  await page.goBack();
  await expectWatched(viewer);
  await expectWatched(await open(t, "", "dan"));

  await playUntil(await open(t, `lecture=${brief}&t=2`, "dan"), 2);
  await expectWatched(await open(t, "", "dan"));
});

test("viewings on two devices add up to a watched lecture", async (t) => {
  await playUntil(await open(t, `lecture=${brief}`, "eli"), 2);
  await progressOf(await open(t, "", "eli"), brief)
    .getByText("left")
    .waitFor();
  await finish(await open(t, `lecture=${brief}`, "eli"));
  await progressOf(await open(t, "", "eli"), brief)
    .getByText("Watched", { exact: true })
    .waitFor();
});

test("a jump to the end does not make a lecture watched", async (t) => {
  const viewer = await open(t, `lecture=${algebra}`, "bob");
  await playUntil(viewer, 3);
  await viewer.page.keyboard.press("End");
  await viewer.until(() => player.diagnostics?.saved === player.duration);
  await viewer.page.locator("#home").click();
  for (const device of [viewer, await open(t, "", "bob")])
    await progressOf(device, algebra).getByText("Partly watched").waitFor();
});

test("after a look further on and a reload, the place from before is in view", async (t) => {
  const viewer = await open(t, `lecture=${algebra}&t=10`);
  const place = Math.floor(await playUntil(viewer, 11));
  await follow(viewer, `lecture=${algebra}&t=40`);
  await playUntil(viewer, 42);
  await viewer.page.reload();
  await viewer.page.getByText(/^Play from 0:4/).waitFor();
  await viewer.page.getByText(`Continue from 0:${place}`).waitFor();
});

test("a look at a lecture's end does not hide later progress", async (t) => {
  await finish(await open(t, `lecture=${algebra}&t=58`, "cem"));
  for (const moment of ["&t=5", ""]) {
    const visit = await open(t, `lecture=${algebra}${moment}`, "cem");
    await visit.play();
    await visit.pauseAndSave();
  }
  const { page } = await open(t, "", "cem");
  await page.locator("#continue").waitFor();
});

test("a result keeps the chosen captions if they have the words, and leaves a reload to her choice", async (t) => {
  const lecture = await inCourse(await cluster.ingest("Mechanics", 4, "-an"));
  const track = cluster.path("both.vtt");
  await writeFile(track, "WEBVTT\n\n00:01.000 --> 00:03.000\nNewton\n");
  const tracks = ["en", "es"].flatMap((language) => ["--captions", track, "--language", language]);
  await cluster.convoy("lectures", "edit", `${lecture}`, ...tracks);
  const { page } = await open(t, `lecture=${algebra}`);
  await until(page, `player.api.json("lectures/${lecture}").then((now) => now.captions)`);
  await page.evaluate(`player.controls.prefer({ language: "es" })`);
  await page.locator("#home").click();
  await page.locator("input[type=search]").fill("Newton");
  await page.locator("#moments a").click();
  await page.locator("#frame.ready").waitFor();
  assert.equal(await page.locator("#language").inputValue(), "es");
  await until(page, `!location.search.includes("captions")`);
});

test("captions are in the language of the search's result, or of the page", async (t) => {
  const found = await open(t, "q=autovalores");
  await found.page.locator("#moments a").click();
  const spanish = await open(t, `lecture=${algebra}&lang=es`);
  for (const { page } of [found, spanish]) {
    await page.locator("#contents").click();
    await page.locator("#transcript").getByText("Los autovalores").waitFor();
    assert.equal(await page.locator("#language").inputValue(), "es");
  }
});

test("the fullest bar fits a player of any width", async (t) => {
  const { page } = await open(t, `lecture=${algebra}`);
  const tooNarrow = await page.evaluate(() => {
    const part = (id: string): HTMLElement => player.shadowRoot!.getElementById(id)!;
    part("now").textContent = part("length").textContent = "1:05:00";
    part("frame").classList.add("has-offers");
    const widths = Array.from({ length: 50 }, (_, step) => 320 + 10 * step);
    return widths.filter((width) => {
      player.style.width = `${width}px`;
      const right = (id: string): number => part(id).getBoundingClientRect().right;
      return right("fullscreen") > right("screen");
    });
  });
  assert.deepEqual(tooNarrow, []);
});

test("a phone on its side shows lines of the transcript", async (t) => {
  const viewer = await open(t, `lecture=${algebra}`);
  await viewer.page.setViewportSize({ width: 568, height: 320 });
  await viewer.play();
  await viewer.page.keyboard.press("t");
  await viewer.until(() =>
    Array.from(player.shadowRoot!.querySelectorAll("#panel ol")).some((list) => {
      const { top, bottom } = list.getBoundingClientRect();
      return Math.min(bottom, innerHeight) - top > 100;
    }),
  );
});

test("in any language, a phone on its side shows the panel's close button and the bar", async (t) => {
  const viewer = await open(t, `lecture=${algebra}`);
  const { page } = viewer;
  for (const language of ["es", "pt", "en"]) {
    await follow(viewer, `lecture=${algebra}&lang=${language}`);
    await page.locator("#frame").press("t");
    await page.locator("#chapters-tab").waitFor();
    for (const size of [
      { width: 844, height: 390 },
      { width: 568, height: 320 },
    ]) {
      await page.setViewportSize(size);
      await viewer.until(
        (width) =>
          innerWidth === width &&
          player.offsetWidth <= width &&
          player.hasAttribute("data-panel-below") === player.offsetWidth < 640,
        size.width,
      );
      const outside = await page.evaluate(() =>
        ["transcript-tab", "chapters-tab", "close", "play", "fullscreen"].filter((id) => {
          const { left, right } = player.shadowRoot!.getElementById(id)!.getBoundingClientRect();
          const frame = player.getBoundingClientRect();
          return left < frame.left || right > frame.right;
        }),
      );
      assert.deepEqual(outside, [], `${language} at ${size.width}`);
    }
  }
});

test("a link that is copied during a search leads to the moment alone", async (t) => {
  const { page } = await open(t, `lecture=${algebra}&t=30&q=second`);
  await page.evaluate(
    "void (navigator.clipboard.writeText = async (text) => (window.copied = text))",
  );
  await page.locator("#link").dispatchEvent("click");
  await until(page, "window.copied");
  assert.equal(await page.evaluate("copied"), `${cluster.origin}/?lecture=${algebra}&t=30`);
});

test("with the sound alone remembered, a page says so before the first play", async (t) => {
  const viewer = await open(t, `lecture=${algebra}`);
  const { page } = viewer;
  await page.evaluate(`player.controls.prefer({ quality: "sound" })`);
  await follow(viewer, `lecture=${algebra}`);
  await page.locator("#unseen").getByText(en.soundOnly).waitFor();
  await page.locator("#unseen").getByText("Algebra").waitFor();
  const [start, words] = await Promise.all(
    ["#start", "#unseen"].map((each) => page.locator(each).boundingBox()),
  );
  assert(start!.y + start!.height <= words!.y);
});

test("a search says where a lecture's further matches are", async (t) => {
  const { page } = await open(t, "q=second");
  await page.getByText("transcript may have more").waitFor();
});

test("signing out stops the lecture, even if the next page never comes", async (t) => {
  const viewer = await open(t, `lecture=${algebra}`);
  await viewer.play();
  await viewer.page.route(`${cluster.origin}/`, (route) => route.fulfill({ status: 204 }));
  await viewer.page.evaluate("void (window.left = player)");
  await viewer.page.locator("#sign-out").dispatchEvent("click");
  await until(viewer.page, "left.paused");
});

test("with no quorum, the course's page says that progress cannot be looked up", async (t) => {
  const viewer = await open(t, `lecture=${algebra}`);
  await playUntil(viewer, 1);
  const signalMajority = async (signal: NodeJS.Signals): Promise<void> => {
    for (const replica of [1, 2, 3]) await cluster.kill(`store-${replica}`, signal);
  };
  t.after(() => signalMajority("SIGCONT"));
  await signalMajority("SIGSTOP");
  for (const [language, words] of Object.entries({ es, pt, en })) {
    await follow(viewer, `lang=${language}`);
    await viewer.page.getByText(words.progressUnknown).waitFor();
  }
  await signalMajority("SIGCONT");
  await viewer.page.locator("#begun").getByText("left").waitFor();
  await viewer.page.getByText(en.progressUnknown).waitFor({ state: "detached" });
});
