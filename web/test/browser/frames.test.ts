// The player in a course page's frame, where it cannot see what lies over it.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { after, before, describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Browser, Frame } from "playwright-core";
import { READING_MS } from "../../player/core/other-place.js";
import { Cluster } from "./cluster.js";
import { launchBrowser, launchChromium, launchFirefox, PATIENCE_MS, Viewer } from "./viewer.js";

const BAR = `<nav style="position: fixed; inset: 0 0 auto; height: 90px; background: navy"></nav>`;
const COVER = `<button hidden style="position: fixed; inset: 0; width: 100%; height: 100%"
  onclick="this.remove()"></button>`;
// It leaves a strip, as Chromium seldom refreshes a frame that is wholly hidden.
const VEIL = `<div style="position: fixed; inset: 0 0 auto; height: 550px; background: navy;
  pointer-events: none"></div>`;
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
  lecture = await cluster.ingest("Frames", 60, "-an");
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
  const part = `player.shadowRoot.getElementById("${id}")`;
  await until(view, `${part}.checkVisibility()`);
  const box = await boxOf(view, id);
  await view.page().mouse.click(box.x + box.width / 2, box.y + box.height / 2);
}

/** Where the browser cannot vouch for the offer, that takes a second press. */
async function stayHere(view: Frame): Promise<void> {
  await click(view, "start");
  if (await view.evaluate("!player.paused")) return;
  await view.getByText(/^Press again to give up/).waitFor();
  await sleep(2 * READING_MS);
  await click(view, "start");
}

async function leaveOffAt(view: Frame, seconds: number): Promise<void> {
  await view.evaluate(`player.currentTime = ${seconds}`);
  await sleep(2 * READING_MS);
  await stayHere(view);
  await until(view, `player.currentTime > ${seconds + 0.5}`);
  await view.evaluate("player.pause()");
  await until(view, "player.diagnostics.saved === player.currentTime");
}

/** Brings on the offer, and posts to the outer page before it can have been read. */
async function signalEarlyInTheOffer(view: Frame): Promise<void> {
  await view.evaluate(`const line = player.shadowRoot.querySelector(".notice:last-child");
    const leave = () => setTimeout(() => parent.postMessage("", "*"), ${READING_MS / 3});
    new MutationObserver(leave).observe(line.firstElementChild, { childList: true });
    dispatchEvent(new Event("focus"));`);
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

async function storedSeconds(student: string): Promise<number> {
  const stored = await cluster.convoy("positions", "export", student);
  return Number(/"frame": *(\d+)/.exec(stored)?.[1]) / 25;
}

/** Fails once the player stays paused. */
async function assertGivenUp(view: Frame, student: string): Promise<void> {
  await until(view, "player.currentTime > 13 && player.diagnostics.saved > 13");
  assert((await storedSeconds(student)) < 40);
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

    /** It has paused at 0:10, and had the time to read of 0:40. */
    async function fallBehind(context: TestContext, student: string, view: Frame): Promise<Frame> {
      await leaveOffAt(view, 10);
      await leaveOffAt(await open(context, student), 40);
      await view.evaluate(() => dispatchEvent(new Event("focus")));
      await view.getByText(/You reached 0:4/).waitFor();
      await sleep(2 * READING_MS);
      return view;
    }

    test("no press of Play saves over an offer that a bar hides, and the choice comes into view", async (t) => {
      const student = `student-${++students}`;
      const view = await fallBehind(t, student, await open(t, student, BAR));
      for (let press = 0; press < 2; press++) {
        await click(view, "play");
        await until(view, "player.session.asked || player.currentTime > 14");
        assert((await storedSeconds(student)) > 40);
        await sleep(2 * READING_MS);
      }
      await view.getByRole("button", { name: /^Play from 0:1\d instead of 0:4/ }).waitFor();
      await stayHere(view);
      await until(view, "player.currentTime > 13 && player.diagnostics.saved < 30");
    });

    test("nor over one that the player's own page covers", async (t) => {
      const student = `student-${++students}`;
      const view = await fallBehind(t, student, await openUnframed(t, student, BAR));
      await click(view, "play");
      await until(view, "player.session.asked || player.currentTime > 14");
      assert((await storedSeconds(student)) > 40);
    });

    if (name === "Chromium") {
      test("Play answers an offer that the browser has seen uncovered", async (t) => {
        const student = `student-${++students}`;
        const view = await fallBehind(t, student, await open(t, student));
        const before = await view.evaluate<number>("player.diagnostics.saved");
        await click(view, "play");
        await until(view, `player.currentTime > 13 && player.diagnostics.saved > ${before}`);
      });
    }

    test("an offer that is scrolled away at once has not been read", async (t) => {
      const student = `student-${++students}`;
      const scrolls = `<script>onmessage = () => scrollTo(0, 2000)</script>${LONG}`;
      const view = await open(t, student, scrolls);
      await leaveOffAt(view, 10);
      await leaveOffAt(await open(t, student), 40);
      await signalEarlyInTheOffer(view);
      await until(view.page().mainFrame(), "scrollY > 1000");
      await sleep(2 * READING_MS);
      await view.evaluate("void player.play()");
      await until(view, "player.paused || player.currentTime > 14");
      assert((await storedSeconds(student)) > 40);
    });

    test("nor has one whose frame is made invisible at once", async (t) => {
      const student = `student-${++students}`;
      const hides = `<script>onmessage = () => (document.body.style.visibility = "hidden")</script>`;
      const view = await open(t, student, hides);
      const outer = view.page().mainFrame();
      await leaveOffAt(view, 10);
      await leaveOffAt(await open(t, student), 40);
      await signalEarlyInTheOffer(view);
      await until(outer, "document.body.style.visibility");
      await sleep(2 * READING_MS);
      await outer.evaluate(`document.body.style.visibility = ""`);
      await view.evaluate("void player.play()");
      await until(view, "player.paused || player.currentTime > 14");
      assert((await storedSeconds(student)) > 40);
    });

    /** It would start at 0:10, and has had the time to offer 0:40. */
    async function openBehind(context: TestContext, student: string, around = ""): Promise<Frame> {
      await leaveOffAt(await open(context, student), 40);
      const view = await open(context, student, around);
      await view.evaluate("player.currentTime = 10");
      await view.getByText(/instead of 0:4/).waitFor();
      await sleep(2 * READING_MS);
      return view;
    }

    /** The first click removes the cover, and the second lands on the button beneath. */
    async function clickThroughCover(
      view: Frame,
      button: string,
      counts: number[],
      gap = 150,
    ): Promise<void> {
      const { x, y, width, height } = await view.evaluate<DOMRect>(
        `player.shadowRoot.querySelector("${button}").getBoundingClientRect().toJSON()`,
      );
      const { mouse } = view.page();
      await mouse.move(x + width / 2, y + height / 2);
      for (const clickCount of counts) {
        await mouse.down({ clickCount });
        await mouse.up({ clickCount });
        await sleep(gap);
      }
    }

    for (const [act, counts, gap] of [
      ["a double click", [1, 2], 300],
      ["a click", [1, 1], 150],
    ] as const) {
      test(`${act} as the page's cover goes does not answer the offer beneath it`, async (t) => {
        const student = `student-${++students}`;
        const view = await openBehind(t, student, COVER.replace("hidden", ""));
        await clickThroughCover(view, "#start", [...counts], gap);
        await until(view, "player.paused || player.currentTime > 14");
        assert((await storedSeconds(student)) > 40);
        await sleep(2 * READING_MS);
        await click(view, "start");
        await until(view, "player.diagnostics?.saved < 30");
      });
    }

    test("nor does it take the place back from another device", async (t) => {
      const student = `student-${++students}`;
      const view = await open(t, student, COVER);
      await click(view, "start");
      await until(view, "player.diagnostics?.saved > 0");
      await view.page().evaluate(`document.querySelector("button").hidden = false`);
      await leaveOffAt(await open(t, student), 40);
      await view.getByText("Save it here").waitFor();
      await sleep(2 * READING_MS);
      const button = ".notice:last-child .action";
      await clickThroughCover(view, button, [1, 1]);
      await sleep(2 * READING_MS);
      assert((await storedSeconds(student)) > 40);
      await clickThroughCover(view, button, [1]);
      await until(
        view,
        "!player.session.viewing.saver.superseded && player.diagnostics.saved < 40",
      );
    });

    test("a key that is pressed again and again under a cover answers nothing", async (t) => {
      const student = `student-${++students}`;
      const view = await openBehind(t, student, COVER.replace("hidden", ""));
      const { keyboard } = view.page();
      await view.locator("#start").focus();
      for (const key of ["Enter", "Enter", "Space"]) {
        await keyboard.press(key);
        await sleep(2 * READING_MS);
        await until(view, "player.paused || player.currentTime > 14");
        assert((await storedSeconds(student)) > 40);
      }
      await view.page().evaluate(`document.querySelector("button").remove()`);
      await keyboard.press("Tab");
      await keyboard.press("Enter");
      await until(view, "player.diagnostics?.saved < 30");
    });

    describe("KnownBug", () => {
      test("two clicks through a cover that lets them pass give up the place unread", async (t) => {
        const student = `student-${++students}`;
        const view = await openBehind(t, student, VEIL);
        await click(view, "start");
        await view.getByText(/^Press again to give up/).waitFor();
        await sleep(2 * READING_MS);
        assert(await view.evaluate("player.paused"), "one click was enough");
        assert((await storedSeconds(student)) > 40, "one click was enough");
        await click(view, "start");
        await assertGivenUp(view, student);
      });

      test("so does one Play through such a cover in the player's own page", async (t) => {
        const student = `student-${++students}`;
        const view = await fallBehind(t, student, await openUnframed(t, student, VEIL));
        await click(view, "play");
        await assertGivenUp(view, student);
      });
    });

    test("the student can stay while the other choice is below the window", async (t) => {
      const view = await openBehind(t, `student-${++students}`, COVER.replace("hidden", ""));
      const { bottom } = await boxOf(view, "start");
      await view.page().setViewportSize({ width: 1100, height: Math.ceil(bottom) + 4 });
      await sleep(READING_MS);
      await view.page().evaluate(`document.querySelector("button").remove()`);
      await stayHere(view);
      await until(view, "player.diagnostics?.saved < 30");
    });

    if (name === "Chromium") {
      test("one press chooses between places that the browser has seen uncovered", async (t) => {
        const view = await openBehind(t, `student-${++students}`);
        await click(view, "start");
        await until(view, "player.diagnostics?.saved < 30");
      });
    }

    test("a frame as wide as a phone shows both choices whole", async (t) => {
      const view = await openBehind(t, `student-${++students}`, BAR);
      await view.evaluate(`player.style.width = "320px"`);
      await view.evaluate("void player.play().catch(() => {})");
      await view.locator(".inviting .above-choices").waitFor();
      const [label, start, other] = [
        await boxOf(view, "invitation"),
        await boxOf(view, "start"),
        await boxOf(view, "continue"),
      ];
      assert(label.left >= start.left && label.right <= start.right, "the label is cut off");
      assert(start.top >= (await boxOf(view, "notices")).bottom, "the notice covers a choice");
      assert(other.bottom <= (await boxOf(view, "bar")).top, "the bar covers a choice");
    });

    if (name === "Firefox") {
      test("a question that is in the window does not scroll the page", async (t) => {
        const view = await openBehind(t, `student-${++students}`, LONG);
        await view.page().evaluate(`document.body.style.paddingTop = "200px"`);
        await view.evaluate(`player.shadowRoot.getElementById("play").click()`);
        await view.getByRole("status").getByText(/0:4/).waitFor();
        await sleep(READING_MS);
        assert.equal(await view.page().evaluate("scrollY"), 0);
      });
    }

    test("a frame that is scrolled away keeps no connection, before or after it plays", async (t) => {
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
      await until(view, `!${connected}`);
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
