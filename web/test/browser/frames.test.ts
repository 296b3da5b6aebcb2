// The player in a course page's frame, where it cannot see what lies over it.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { after, before, describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Browser, Frame } from "playwright-core";
import type { Start } from "../../player/api.js";
import { Cluster } from "./cluster.js";
import { launchBrowser, launchChromium, launchFirefox, PATIENCE_MS, Viewer } from "./viewer.js";

// It leaves a strip, as Chromium seldom refreshes a frame that is wholly hidden.
const VEIL = `<div style="position: fixed; inset: 0 0 auto; height: 550px; background: navy;
  pointer-events: none"></div>`;
const CAPTIONS = `WEBVTT

00:00.000 --> 01:00.000
A caption whose first line is as long as may be,
and whose second line is no shorter than that.
`;
const LONG = `<div style="height: 3000px"></div>`;
const NOTES_SOCKETS = `window.sockets = [];
  window.WebSocket = class extends WebSocket {
    constructor(...given) {
      sockets.push(super(...given));
    }
  }`;

let cluster: Cluster;
let lecture: number;
let students = 0;

/** It serves the body that a request names. */
const site = createServer(({ url }, response) => {
  response.setHeader("Content-Type", "text/html");
  response.end(`<!doctype html><body style="margin: 0">${decodeURIComponent(url!.slice(2))}`);
});

function addressOf(host: string, body: string): string {
  return `http://${host}:${(site.address() as AddressInfo).port}/?${encodeURIComponent(body)}`;
}

function elementFor(token: string): string {
  return `<script type="module" src="${cluster.origin}/player.js"></script>
    <convoy-player lecture="${lecture}" token="${token}"></convoy-player>`;
}

before(async () => {
  await once(site.listen(0, "127.0.0.1"), "listening");
  cluster = await Cluster.start();
  lecture = await cluster.ingest("Frames", 60, "-an", CAPTIONS);
});

after(async () => {
  site.close();
  site.closeAllConnections();
  await cluster?.stop();
});

async function until(view: Frame, condition: string): Promise<void> {
  for (const deadline = Date.now() + PATIENCE_MS; !(await view.evaluate(condition));) {
    assert(Date.now() < deadline, `never true: ${condition}`);
    await sleep(50);
  }
}

function boxOf(view: Frame, id: string): Promise<DOMRect> {
  return view.evaluate(
    `player.shadowRoot.getElementById("${id}").getBoundingClientRect().toJSON()`,
  );
}

/** With the mouse of the outer page, whose frame lies at its corner. */
async function click(view: Frame, id: string): Promise<void> {
  await until(view, `player.shadowRoot.getElementById("${id}").checkVisibility()`);
  const box = await boxOf(view, id);
  await view.page().mouse.click(box.x + box.width / 2, box.y + box.height / 2);
}

/** Plays a little from there, and pauses with the place saved. */
async function leaveOffAt(view: Frame, seconds: number): Promise<number> {
  await view.evaluate(`player.currentTime = ${seconds}`);
  await click(view, "start");
  // Only a viewing that plays can make its place the latest.
  await until(view, `player.currentTime > ${seconds} && player.diagnostics.saved >= ${seconds}`);
  return pauseAndSave(view);
}

async function pauseAndSave(view: Frame): Promise<number> {
  await view.evaluate("player.pause()");
  await until(view, "player.diagnostics.saved === player.currentTime");
  return view.evaluate("player.currentTime");
}

/** The names of the buttons over the picture that are whole, and that nothing lies over. */
function readableButtons(view: Frame): Promise<string[]> {
  return view.evaluate(() => {
    const root = player.shadowRoot!;
    const rivals = [...root.querySelectorAll("#overlay button, #overlay p, #captions p, #bar")];
    const outer = player.getBoundingClientRect();
    const isClear = (button: Element): boolean => {
      const { left, right, top, bottom, width } = button.getBoundingClientRect();
      const covers = (box: DOMRect): boolean =>
        Math.min(box.right - left, right - box.left, box.bottom - top, bottom - box.top) > 1;
      const fits = width > 0 && button.scrollWidth <= width + 1;
      const inside = left >= outer.left && right <= outer.right && top >= outer.top;
      const others = rivals.filter((rival) => rival !== button);
      return fits && inside && !others.some((rival) => covers(rival.getBoundingClientRect()));
    };
    const buttons = [...root.querySelectorAll("#overlay button")].filter(isClear);
    return buttons.map((button) => button.getAttribute("aria-label") ?? button.textContent!.trim());
  });
}

/** The page sets `away` once `leave` has taken effect. */
async function assertNeverHeld(view: Frame, leave: () => Promise<unknown>): Promise<void> {
  await view.evaluate(`window.holds = 0;
    const { playhead } = player.session.viewing;
    const advance = playhead.advance.bind(playhead);
    playhead.advance = (now, end) => ((holds += away && end === 0), advance(now, end)); 0`);
  await leave();
  await until(view, "away && player.currentTime > 8");
  assert.equal(await view.evaluate("holds"), 0);
}

/** In seconds, the latest first. */
async function keptPlaces(view: Frame): Promise<number[]> {
  const headers = { Authorization: `Bearer ${await view.evaluate<string>("player.token")}` };
  const response = await fetch(`${cluster.origin}/v1/lectures/${lecture}/start`, { headers });
  return ((await response.json()) as Start).places!.map(({ frame }) => frame / 25);
}

for (const [name, launch] of Object.entries({ Chromium: launchChromium, Firefox: launchFirefox })) {
  describe(`in ${name}`, () => {
    let browser: Browser;
    before(async () => (browser = await launch()));
    after(() => browser?.close());

    async function open(context: TestContext, student: string, around = ""): Promise<Frame> {
      const token = await cluster.convoy("token", student);
      const inner = elementFor(token);
      // The tests' mouse does not reach another site's frame in Firefox.
      const host = name === "Firefox" ? "localhost" : "127.0.0.1";
      const outer = `<iframe src="${addressOf(host, inner)}" width=900 height=590></iframe>`;
      const viewer = await Viewer.open(browser, addressOf("localhost", outer + around), {
        script: NOTES_SOCKETS,
      });
      context.after(() => viewer.close());
      await viewer.page.frameLocator("iframe").locator("#frame.ready").waitFor();
      return viewer.page.frames()[1]!;
    }

    async function openUnframed(
      context: TestContext,
      student: string,
      around: string,
    ): Promise<Frame> {
      const token = await cluster.convoy("token", student);
      const viewer = await Viewer.open(browser, addressOf("localhost", elementFor(token) + around));
      context.after(() => viewer.close());
      await viewer.page.locator("#frame.ready").waitFor();
      return viewer.page.mainFrame();
    }

    for (const [where, openUnder] of Object.entries({ "a frame": open, "a page": openUnframed })) {
      test(`presses through a cover over ${where} play, and lose no place`, async (t) => {
        const student = `student-${++students}`;
        const there = await leaveOffAt(await open(t, student), 40);
        const view = await openUnder(t, student, VEIL);
        await leaveOffAt(view, 10);
        await view.locator("#play").focus();
        await view.page().keyboard.press("Enter");
        await until(view, "player.currentTime > 10.5");
        const here = await pauseAndSave(view);
        assert.deepEqual(await keptPlaces(view), [here, there]);
        await view.getByRole("button", { name: "Continue from 0:40" }).click();
        await until(view, "player.diagnostics?.saved > 40");
      });
    }

    test("a frame as wide as a phone shows every offer whole, beside a caption of two lines", async (t) => {
      const student = `student-${++students}`;
      const view = await open(t, student);
      await leaveOffAt(view, 10);
      for (const seconds of [20, 30, 40]) await leaveOffAt(await open(t, student), seconds);
      const fresh = await open(t, student);
      await fresh.evaluate("player.currentTime = 50");
      await view.evaluate(() => dispatchEvent(new Event("focus")));
      await view.getByText("You reached 0:40").waitFor();
      await view.getByText("A caption whose").waitFor();
      await fresh.getByText("Play from 0:50").waitFor();
      const offers = [40, 30, 20, 10].map((seconds) => `Continue from 0:${seconds}`);
      for (const width of [390, 320]) {
        for (const each of [view, fresh]) await each.evaluate(`player.style.width = "${width}px"`);
        assert.deepEqual(await readableButtons(view), [...offers.slice(0, 3), "Dismiss"]);
        assert.deepEqual(await readableButtons(fresh), ["Play from 0:50", ...offers, "Dismiss"]);
        const overflow = (bar: Element): number => bar.scrollWidth - bar.clientWidth;
        assert.equal(await view.locator("#buttons").evaluate(overflow), 0);
      }
    });

    test("a frame that is scrolled away keeps its connection only once it has played", async (t) => {
      const view = await open(t, `student-${++students}`, LONG);
      const scroll = (top: number): Promise<void> => view.page().evaluate(`scrollTo(0, ${top})`);
      const connected = "sockets.some((each) => each.readyState === each.OPEN)";
      await until(view, connected);
      await scroll(2000);
      await until(view, `!${connected}`);
      assert(await view.evaluate("performance.now() < 45_000"), "it has only run out");
      await scroll(0);
      await until(view, connected);
      await leaveOffAt(view, 10);
      await scroll(2000);
      await until(view, "player.session.frugal");
      assert(await view.evaluate("player.session.tick(), player.diagnostics.edge"), "it hung up");
      await view.evaluate("void player.play()");
      await until(view, "player.diagnostics.saved > 11");
    });

    test("a frame that is scrolled away plays on with no stall", async (t) => {
      const view = await open(t, `student-${++students}`, LONG);
      await click(view, "start");
      await until(view, "player.currentTime > 2");
      await view.evaluate(`window.away = false;
        new IntersectionObserver((all) => (away = !all.at(-1).isIntersecting)).observe(player);`);
      await assertNeverHeld(view, () => view.page().evaluate("scrollTo(0, 2000)"));
    });

    test("so does one that is told nothing, and only seldom refreshed", async (t) => {
      const view = await open(t, `student-${++students}`);
      await click(view, "start");
      await until(view, "player.currentTime > 2");
      // As Firefox treats another site's hidden frame, unless a test drives it.
      const throttles = `window.requestAnimationFrame = (refresh) => {
        setTimeout(() => ((away = true), refresh()), 1000);
        return 1;
      }; 0`;
      await view.evaluate("window.away = false");
      await assertNeverHeld(view, () => view.evaluate(throttles));
    });
  });
}

test("each of eighteen frames in the window plays in turn, with one edge", async (t) => {
  const small = await Cluster.start([], 1);
  t.after(() => small.stop());
  const browser = await launchBrowser();
  t.after(() => browser.close());
  const inner = `<script type="module" src="${small.origin}/player.js"></script>
    <convoy-player lecture="3" token="${await small.convoy("token", "ada")}"></convoy-player>`;
  const outer = `<script>for (let count = 0; count < 18; count++) document.write(
        '<iframe width=170 height=200 src="${addressOf("localhost", inner)}"></iframe>')</script>`;
  const viewer = await Viewer.open(browser, addressOf("localhost", outer));
  const views = viewer.page.frames().slice(1);
  assert.equal(views.length, 18);
  for (const view of views) await until(view, "player.duration > 0");
  const opened = Date.now();
  for (const view of views) {
    await view.evaluate("void player.play()");
    await until(view, "painted.length > 0");
    await view.evaluate("player.pause()");
  }
  assert(Date.now() < opened + 45_000, "it has waited for connections to run out");
});

test("of sandboxed frames that are scrolled away, the last used stays connected", async (t) => {
  const browser = await launchBrowser();
  t.after(() => browser.close());
  const inner = addressOf("localhost", elementFor(await cluster.convoy("token", "sandy")));
  const frame = `<iframe sandbox="allow-scripts" width=400 height=300 src="${inner}"></iframe>`;
  const viewer = await Viewer.open(browser, addressOf("localhost", frame + frame + LONG));
  const views = viewer.page.frames().slice(1);
  for (const view of views) {
    await until(view, "player.duration > 0");
    await view.evaluate("void player.play()");
    await until(view, "player.currentTime > 1");
    await view.evaluate("player.pause()");
    await until(view, "player.session.viewing.saver.unsettled === undefined");
  }
  await viewer.page.evaluate("scrollTo(0, 2000)");
  for (const view of views) await until(view, "player.session.frugal");
  await until(views[0]!, "!player.diagnostics.edge");
  assert(await views[1]!.evaluate("player.session.tick(), player.diagnostics.edge"), "it hung up");
});
