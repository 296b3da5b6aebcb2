// The catalogue as a course's page.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { cp, mkdtemp } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Browser, Locator } from "playwright-core";
import { Cluster, CONVOY } from "./cluster.js";
import { assertAccessible, ingestAlgebra } from "./study.js";
import { chromiumOnly, launchBrowser, type PageOptions, until, Viewer } from "./viewer.js";

const HEBREW = "מבוא ל-C++!";

let cluster: Cluster;
let browser: Browser;
let algebra: number;
let students = 0;

/** The course "long" has 60 copies of one second of sound. */
async function startWithLongCourse(): Promise<Cluster> {
  const folder = await mkdtemp(join(tmpdir(), "convoy-browser-"));
  const [file, library] = [join(folder, "tone.wav"), join(folder, "library")];
  execFileSync("ffmpeg", ["-v", "error", "-f", "lavfi", "-i", "sine=d=1", file]);
  execFileSync(CONVOY, ["ingest", file, "--course", "long", "--media", library], {
    stdio: "ignore",
  });
  const lecture = (number: number): string => join(library, "lectures", String(100_000 + number));
  for (let copy = 1; copy < 60; copy++) await cp(lecture(0), lecture(copy), { recursive: true });
  return Cluster.startIn(folder, []);
}

async function addTo(course: string, lecture: number): Promise<void> {
  await cluster.convoy("lectures", "edit", String(lecture), "--course", course);
  const headers = {
    Authorization: `Bearer ${await cluster.convoy("token", "x", "--course", course)}`,
  };
  while (!(await fetch(`${cluster.origin}/v1/lectures/${lecture}`, { headers })).ok)
    await sleep(50);
}

before(async () => {
  cluster = await startWithLongCourse();
  browser = await launchBrowser();
  algebra = await ingestAlgebra(cluster);
  await addTo("17", algebra);
  await addTo("17", await cluster.ingest(HEBREW, 20, "-an"));
  const captions = "WEBVTT\n\n00:00.000 --> 00:01.000\nEigenvalues\n";
  await addTo("18", await cluster.ingest("Of another course", 2, "-an", captions));
});

after(async () => {
  await browser?.close();
  await cluster?.stop();
});

async function open(
  context: TestContext,
  {
    course = "17",
    student = `student-${++students}`,
    ...options
  }: PageOptions & { course?: string; student?: string } = {},
): Promise<Viewer> {
  const token = await cluster.convoy("token", student, "--course", course);
  const viewer = await Viewer.open(
    browser,
    `${cluster.origin}/${options.query ?? ""}#token=${cluster.link(token)}`,
    options,
  );
  context.after(() => viewer.close());
  return viewer;
}

/** As slowly as a hand does it, so that the page has changed by the second click. */
async function doubleClick(target: Locator, changed: () => Promise<unknown>): Promise<void> {
  const page = target.page();
  await page.evaluate(
    `addEventListener("mouseup", ({ detail }) => (window.clicks = detail), true)`,
  );
  await target.click();
  await changed();
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  assert.equal(await page.evaluate("clicks"), 2, "the browser saw no double click");
}

test("it shows how far the student is, on another device too, and offers to continue", async (t) => {
  const viewer = await open(t, { student: "ana" });
  const { page } = viewer;
  await page.locator("#lectures").getByText(HEBREW).click();
  await viewer.watch(1);
  await page.evaluate(() => (player.playbackRate = 2));
  await viewer.until(() => player.diagnostics?.saved === player.duration);
  await page.locator("#lectures").getByText("Algebra").click();
  await viewer.watch(1);
  await page.evaluate(() => (player.pause(), (player.currentTime = 45)));
  await viewer.pauseAndSave();
  await page.locator("#home").click();
  const phone = await open(t, { student: "ana", width: 390 });
  for (const device of [page, phone.page]) {
    await device.locator("#begun").getByText("0:15 left").waitFor();
    await device.locator("#lectures").getByText("Watched", { exact: true }).waitFor();
    assert.deepEqual(await device.locator("#lectures .progress").allTextContents(), [
      "0:15 left",
      "Watched",
    ]);
    assert.deepEqual(await device.locator("#lectures .facts").allTextContents(), [
      "Captions",
      "No sound",
    ]);
    await assertAccessible(device);
  }
  await phone.page.locator("#begun a").click();
  await phone.watch(1);
  assert.deepEqual(await phone.runStarts(), [45 * 25]);
});

test("a look at a search result is not the student's progress", async (t) => {
  const laptop = await open(t, { student: "gil", query: `?lecture=${algebra}` });
  await laptop.play();
  await laptop.page.evaluate(() => (player.playbackRate = 2));
  await laptop.until(() => player.currentTime > 31);
  await laptop.page.evaluate(() => (player.pause(), (player.currentTime = 35)));
  await laptop.pauseAndSave();
  const look = await open(t, { student: "gil", query: `?lecture=${algebra}&t=50` });
  await look.play();
  await look.pauseAndSave();
  await look.page.locator("#home").click();
  const phone = await open(t, { student: "gil" });
  for (const { page } of [look, phone])
    await page.locator("#begun").getByText("0:25 left").waitFor();
  await phone.page.locator("#begun a").click();
  await phone.watch(1);
  assert.deepEqual(await phone.runStarts(), [35 * 25]);
});

test("a page that stays in view learns of another device, also in a last second", async (t) => {
  const script = `const every = setInterval;
    window.setInterval = (run, period) => period === 20000 ? (window.refresh = run) : every(run, period)`;
  const { page } = await open(t, { student: "hugo", script });
  await until(page, () =>
    performance.getEntriesByType("resource").some(({ name }) => name.includes("/places?")),
  );
  const phone = await open(t, { student: "hugo", query: `?lecture=${algebra}` });
  await phone.play();
  await phone.page.evaluate(() => (player.pause(), (player.currentTime = 59.6)));
  await phone.pauseAndSave();
  await page.evaluate("refresh()");
  await page.locator("#begun").getByText("0:01 left").waitFor();
});

test("a page that nobody touches asks for progress ever more seldom", async (t) => {
  const script = `const every = setInterval, ask = fetch;
    window.setInterval = (run, period) => period === 20000 ? (window.refresh = run) : every(run, period);
    // Answered here, so that a refresh has ended by the task after its list came.
    window.asked = window.listed = 0;
    const answer = (body) => Object.assign(new Response(), { json: async () => body });
    window.fetch = async (address, options) => {
      const { pathname, searchParams } = new URL(address.url ?? address, location.href);
      if (pathname.endsWith("/places")) {
        asked++;
        const ids = searchParams.get("lectures").split(",");
        return answer({ places: Object.fromEntries(ids.map((id) => [id, null])) });
      }
      if (!pathname.endsWith("/lectures")) return ask(address, options);
      window.list ??= await (await ask(address, options)).json();
      setTimeout(() => listed++);
      return answer(list);
    }`;
  const { page } = await open(t, { student: "ines", script });
  await until(page, "asked > 0");
  const asksIn = async (periods: number): Promise<number> => {
    await page.evaluate("asked = 0");
    for (let period = 0; period < periods; period++) {
      await page.evaluate("listed = 0; refresh()");
      await until(page, "listed > 0");
    }
    return page.evaluate<number>("asked");
  };
  assert.equal(await asksIn(15), 4);
  await page.keyboard.press("Shift");
  assert.equal(await asksIn(1), 1);
});

test("the panel has no tab for what the lecture lacks", async (t) => {
  const { page } = await open(t, { course: "18" });
  await page.getByText("Of another course").click();
  await page.locator("#frame.has-contents").press("t");
  await page.locator("#transcript-tab").waitFor();
  assert(await page.locator("#chapters-tab").isHidden());
});

test("on a phone that lies on its side, the panel's names fit in Spanish", async (t) => {
  const { page } = await open(t, { query: `?lecture=${algebra}&lang=es` });
  await page.setViewportSize({ width: 568, height: 320 });
  await page.locator("#frame.has-contents").press("t");
  await page.locator("#chapters-tab").waitFor();
  for (const tab of await page.locator("#tabs [aria-pressed]").all())
    assert(await tab.evaluate(({ scrollWidth, clientWidth }) => scrollWidth <= clientWidth));
});

test("it offers to continue a lecture that lies beyond the first page", async (t) => {
  const options = { student: "bea", course: "long" };
  const viewer = await open(t, { ...options, query: "?lecture=100055" });
  await viewer.page.locator("#frame.ready").waitFor();
  // Played whole, it would be watched.
  await viewer.page.evaluate(() => (player.currentTime = 0.6));
  await viewer.page.evaluate(() => player.play());
  await viewer.until(() => player.paused && player.currentTime === 1);
  await viewer.page.evaluate(() => (player.currentTime = 0.4));
  await viewer.pauseAndSave();
  const { page } = await open(t, options);
  assert.match((await page.locator("#begun a").getAttribute("href"))!, /100055/);
  assert.equal(await page.locator("#lectures li").count(), 48);

  await page.route(/\/v1\/lectures\?/, async (route) => {
    const response = await route.fetch();
    const json = (await response.json()) as { lectures: { id: number }[] };
    json.lectures = json.lectures.filter(({ id }) => id !== 100055);
    await route.fulfill({ response, json });
  });
  await page.evaluate(() => document.dispatchEvent(new Event("visibilitychange")));
  await page.locator("#continue").waitFor({ state: "hidden" });
});

test("a search finds what is spoken in the course, opens it there, and is there after Back", async (t) => {
  const viewer = await open(t, { query: `?lecture=${algebra}` });
  const { page } = viewer;
  await viewer.play();
  await page.locator("#search").fill("Eigenvalue");
  const found = page.locator("#moments a");
  await page.getByText("Lectures found: 1").waitFor();
  assert.deepEqual(await found.allTextContents(), ["0:40 Now for eigenvalues <b>"]);
  assert((await found.boundingBox())!.y < 400, "it is under the open lecture");
  await viewer.watch(5);
  await assertAccessible(page);
  await found.press("Enter");
  await viewer.until(() => painted.at(-1)!.frame > 1000);
  assert.deepEqual(await viewer.runStarts(), [0, 1000]);
  await page.goto(`${cluster.origin}/icon.svg`);
  await page.goBack();
  await page.goBack();
  await found.waitFor();
  assert.equal(await page.locator("#search").inputValue(), "Eigenvalue");
  assert.equal(await page.locator("#lectures li").count(), 0);
  await page.locator("#search").fill("tensors");
  await page.getByText("Nothing matches.").waitFor();
});

test(
  "a double click on a card or on Play just plays, and one on the picture fills the screen",
  chromiumOnly("a slow double click"),
  async (t) => {
    const [card, play] = [await open(t), await open(t, { query: `?lecture=${algebra}` })];
    for (const [viewer, target] of [
      [card, "#lectures .poster"],
      [play, "#start"],
    ] as const) {
      await doubleClick(viewer.page.locator(target).first(), () => viewer.watch(1));
      await sleep(300);
      assert(
        await viewer.page.evaluate(() => !player.paused && !document.fullscreenElement),
        target,
      );
    }
    await play.page.locator("#picture").dblclick();
    await play.until(() => document.fullscreenElement && !player.paused);
  },
);

test(
  "Show more leads the keyboard to the new cards, and a double click on it opens none",
  chromiumOnly("a slow double click"),
  async (t) => {
    const { page } = await open(t, { course: "long" });
    // Unlike a click, a press does not wait for the button to show.
    await page.locator("#more").waitFor();
    await page.locator("#more").press("Enter");
    await page.locator("#lectures li:nth-child(49) a[href$='100048']:focus").waitFor();
    await page.reload();
    await doubleClick(page.locator("#more"), () => page.locator("#lectures li").nth(59).waitFor());
    assert.equal(await page.evaluate(() => location.search), "");
  },
);

test("a title runs in its own direction", async (t) => {
  const { page } = await open(t);
  await page.getByText(HEBREW).click();
  for (const title of [
    page.locator("h1").getByText(HEBREW),
    page.locator("#lectures").getByText(HEBREW),
  ])
    assert.equal(await title.evaluate((it) => getComputedStyle(it).direction), "rtl");
});

test("the list under a lecture that was waited for has it once it opens", async (t) => {
  const id = String(await cluster.ingest("Premiere", 2, "-an"));
  await cluster.convoy("lectures", "edit", id, "--course", "new", "--release", "2099-01-01T00:00Z");
  const { page } = await open(t, { course: "new", query: `?lecture=${id}` });
  await page.getByText("There are no recordings here yet.").waitFor();
  await cluster.convoy("lectures", "edit", id, "--release", "now");
  await page.locator("#lectures").getByText("Premiere").waitFor();
  assert.equal(await page.locator("#message").textContent(), "");
});

test("a student who waits at a hidden lecture is offered Play once it is released", async (t) => {
  const id = String(await cluster.ingest("Hidden", 2, "-an"));
  await cluster.convoy(
    "lectures",
    "edit",
    id,
    "--course",
    "late",
    "--release",
    "9999-12-31T23:59:59Z",
  );
  // The page's long waits pass at once, and are counted.
  const script = `const later = setTimeout;
    window.waits = 0;
    window.setTimeout = (run, time) => later(run, time >= 12000 ? (waits++, 100) : time)`;
  const { page } = await open(t, { course: "late", query: `?lecture=${id}`, script });
  await page.getByText("has not been released yet").waitFor();
  await until(page, "waits > 3");
  await cluster.convoy("lectures", "edit", id, "--release", "now");
  await page.locator("#start").waitFor();
});

test("a held arrow key moves along the bar, and seeks when it is let go", async (t) => {
  const viewer = await open(t, { query: `?lecture=${algebra}` });
  const { page } = viewer;
  await page.locator("#frame.ready").focus();
  for (let repeats = 0; repeats < 4; repeats++) {
    await page.keyboard.down("ArrowRight");
    await page
      .locator("#now")
      .getByText(`0:${String(5 + 5 * repeats).padStart(2, "0")}`)
      .waitFor();
  }
  assert.equal(await page.evaluate(() => player.currentTime), 5);
  await page.keyboard.up("ArrowRight");
  assert.equal(await page.evaluate(() => player.currentTime), 20);
});
