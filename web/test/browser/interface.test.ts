// What a course page's scripts may count on, and the catalogue page when its sign-in or edge is gone.

import assert from "node:assert/strict";
import { after, before, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Browser } from "playwright-core";
import { Cluster } from "./cluster.js";
import { launchBrowser, Viewer } from "./viewer.js";

let cluster: Cluster;
let browser: Browser;
let lecture: number;
let students = 0;

before(async () => {
  cluster = await Cluster.start();
  browser = await launchBrowser();
  lecture = await cluster.ingest("Networks", 60, "-an");
});

after(async () => {
  await browser?.close();
  await cluster?.stop();
});

function newToken(): Promise<string> {
  return cluster.convoy("token", `student-${++students}`);
}

async function embed(context: TestContext, attributes: string, script?: string): Promise<Viewer> {
  const viewer = await Viewer.openEmbedded(browser, cluster.origin, attributes, { script });
  context.after(() => viewer.close());
  return viewer;
}

async function openCatalogue(context: TestContext, rest: string): Promise<Viewer> {
  const viewer = await Viewer.open(browser, `${cluster.origin}/${rest}`);
  context.after(() => viewer.close());
  return viewer;
}

test("properties that are set before the player's script has run take effect", async (t) => {
  // A page is interactive before its modules run.
  const script = `document.addEventListener("readystatechange", () => {
    if (document.readyState !== "interactive" || !player) return;
    Object.assign(player, { token: "${await newToken()}", currentTime: 83, playbackRate: 1.5 });
  })`;
  const viewer = await embed(t, `lecture="3"`, script);
  await viewer.play();
  assert.equal((await viewer.runStarts(false))[0], 83 * 25);
  await viewer.until(() => player.currentTime > 84 && player.session!.speed === 150);
});

test("a load that was refused is made again with a new token", async (t) => {
  const viewer = await embed(t, `lecture="3" token="stale"`);
  await viewer.page.locator(".notice.shown").waitFor();
  await viewer.page.evaluate((token) => (player.token = token), await newToken());
  await viewer.play();
});

test("a load that is refused shows nothing of the lecture before", async (t) => {
  const viewer = await embed(t, `lecture="${lecture}" start="10" token="${await newToken()}"`);
  await viewer.play();
  await viewer.page.evaluate(() => player.setAttribute("lecture", "999999"));
  await viewer.page.getByText("This lecture isn’t available.").waitFor();
  const lit = await viewer.page.evaluate(() => {
    const canvas = player.shadowRoot!.querySelector("canvas")!;
    const { data } = canvas.getContext("2d")!.getImageData(0, 0, canvas.width, canvas.height);
    return data.some((level, at) => at % 4 !== 3 && level > 0);
  });
  assert(!lit, "the old picture is still there");
  assert.equal(await viewer.page.locator("#frame").getAttribute("aria-label"), "Player");
});

test("`hidden` hides the player", async (t) => {
  const viewer = await embed(t, `hidden lecture="3" token="${await newToken()}"`);
  await viewer.until(() => player.duration > 0);
  assert.equal(await viewer.page.evaluate(() => player.offsetHeight), 0);
});

test("the next lecture has a `play` event of its own", async (t) => {
  const script = `window.plays = 0; addEventListener("play", () => plays++, true)`;
  const viewer = await embed(t, `lecture="3" token="${await newToken()}"`, script);
  await viewer.play();
  await viewer.page.evaluate(() => player.setAttribute("lecture", "4"));
  await viewer.play();
  assert.equal(await viewer.page.evaluate("plays"), 2);
});

test("`play()`, `playbackRate` and the events at the end are a video's", async (t) => {
  const viewer = await embed(t, `lecture="${lecture}" start="58" token="${await newToken()}"`);
  const seen = await viewer.page.evaluate(async () => {
    const seen: unknown[] = [];
    for (const type of ["play", "pause"]) player.addEventListener(type, () => seen.push(type));
    const ended = new Promise((resolve) => player.addEventListener("ended", resolve));
    await player.play().catch(() => seen.push("refused"));
    player.playbackRate += 0.25;
    player.playbackRate += 0.25;
    const rate = player.playbackRate;
    await ended;
    return [...seen, rate];
  });
  assert.deepEqual(seen, ["play", "pause", 1.5]);
});

test("so are `currentTime` and `paused` during a load, and a play after the end", async (t) => {
  const viewer = await embed(t, `token="${await newToken()}"`);
  const seen = await viewer.page.evaluate(async (id) => {
    await customElements.whenDefined("convoy-player");
    const next = (type: string): Promise<unknown> =>
      new Promise((resolve) => player.addEventListener(type, resolve));
    player.setAttribute("lecture", String(id));
    player.currentTime = 59;
    void player.play();
    const seen: unknown[] = [player.currentTime, player.paused];
    await next("ended");
    player.addEventListener("pause", () => seen.push("pause"));
    void player.play();
    await next("play");
    return seen;
  }, lecture);
  assert.deepEqual(seen, [59, false]);
});

test("a `play()` that cannot come true is rejected, and starts no later lecture", async (t) => {
  const viewer = await embed(t, `token="${await newToken()}"`);
  const seen = await viewer.page.evaluate(async () => {
    await customElements.whenDefined("convoy-player");
    const element = player;
    const play = (id: string): Promise<string | void> => {
      element.setAttribute("lecture", id);
      return element.play().catch(({ name }: DOMException) => name);
    };
    const seen: unknown[] = [await play("abc"), await play("999999")];
    element.setAttribute("lecture", "3");
    await new Promise((resolve) => element.addEventListener("ready", resolve));
    seen.push(element.paused);
    const cutShort = play("4");
    element.remove();
    return [...seen, await cutShort];
  });
  assert.deepEqual(seen, ["NotSupportedError", "NotSupportedError", true, "AbortError"]);
});

test("it takes a time as text, plays on when it is moved, and pauses when it is removed", async (t) => {
  const viewer = await embed(t, `lecture="3" token="${await newToken()}"`);
  await viewer.until(() => player.duration > 0);
  await viewer.page.evaluate(`player.currentTime = "5"`);
  await viewer.play();
  await viewer.watch(5);
  const starts = await viewer.runStarts(false);
  assert.equal(starts.at(-1), 125);
  await viewer.page.evaluate(() => document.body.prepend(player));
  await viewer.watch(25);
  assert.deepEqual(await viewer.runStarts(false), starts);
  const pausedAt = await viewer.page.evaluate(() => {
    const element = player;
    element.remove();
    return new Promise<number>((resolve) => {
      element.addEventListener("pause", () => resolve(element.currentTime));
      setTimeout(() => resolve(NaN));
    });
  });
  assert(pausedAt > 6);
});

test("a lecture that began muted, with no click, is heard once a key unmutes it", async (t) => {
  const id = await cluster.ingest("Muted", 20, "-c:a aac");
  // Anything that the test runs in the page counts as a click, so the page plays by itself.
  const script = `localStorage.setItem("convoy.player.v1", '{"muted": true}');
    addEventListener("ready", () => (player.focus(), player.play()), true);
    addEventListener("frame", () => console.log("playing"), true);`;
  const viewer = await embed(t, `lecture="${id}" token="${await newToken()}"`, script);
  await viewer.page.waitForEvent("console", (message) => message.text() === "playing");
  await viewer.page.keyboard.press("m");
  await viewer.until(() => ears[0]!.context.state === "running" && !player.paused);
});

test("with no sound device, a setting or a return to the tab does not pause", async (t) => {
  const id = await cluster.ingest("Unheard", 20, "-c:a aac");
  // As in Firefox on such a computer.
  const script = `Object.defineProperty(BaseAudioContext.prototype, "state", { value: "suspended" });
    AudioContext.prototype.resume = () => new Promise(() => {});`;
  const viewer = await embed(t, `lecture="${id}" token="${await newToken()}"`, script);
  await viewer.play();
  for (const key of ["c", "m", "m"]) await viewer.page.keyboard.press(key);
  await viewer.page.evaluate(() => document.dispatchEvent(new Event("visibilitychange")));
  await sleep(1500);
  assert.equal(await viewer.page.evaluate(() => player.paused), false);
});

test("a change of volume leaves the speed that another player has remembered", async (t) => {
  const viewer = await embed(t, `lecture="3" token="${await newToken()}"`);
  await viewer.until(() => player.duration > 0);
  await viewer.page.evaluate(() => {
    document.createElement("convoy-player").playbackRate = 1.25;
    player.focus();
  });
  await viewer.page.keyboard.press("ArrowDown");
  const next = (): number => document.createElement("convoy-player").playbackRate;
  assert.equal(await viewer.page.evaluate(next), 1.25);
});

test("the catalogue opens a lecture in a frame that is denied channels to other tabs", async (t) => {
  const script = `window.BroadcastChannel = function () { throw new DOMException("", "SecurityError") }`;
  const address = `${cluster.origin}/?lecture=3#token=${cluster.link(await newToken())}`;
  const viewer = await Viewer.open(browser, address, { script });
  t.after(() => viewer.close());
  await viewer.play();
});

test("the sound's script is asked for again", async (t) => {
  const id = await cluster.ingest("Sound", 5, "-c:a aac");
  const script = `window.attempts = 0;
    const { addModule } = Worklet.prototype;
    AudioWorklet.prototype.addModule = function (url) {
      return attempts++ ? addModule.call(this, url) : Promise.reject(new TypeError());
    }`;
  const viewer = await embed(t, `lecture="${id}" token="${await newToken()}"`, script);
  await viewer.until(() => (window as { attempts?: number }).attempts === 2);
  await viewer.page.getByText("sound couldn’t").waitFor({ state: "detached" });
});

test("a removed lecture is not said to be forbidden to a course's student", async (t) => {
  const id = String(await cluster.ingest("Gone", 60, "-an"));
  await cluster.convoy("lectures", "edit", id, "--course", "5");
  const token = await cluster.convoy("token", "enrolled", "--course", "5");
  const headers = { Authorization: `Bearer ${token}` };
  while (!(await fetch(`${cluster.origin}/v1/lectures/${id}`, { headers })).ok) await sleep(100);
  const viewer = await embed(t, `lecture="${id}" token="${token}"`);
  await viewer.play();
  await cluster.convoy("lectures", "remove", id);
  await viewer.page.getByText("isn’t available").waitFor();
});

test("Back uses the sign-in of its own course, and the place of today", async (t) => {
  const tokenFor = (id: string): Promise<string> =>
    cluster.convoy("token", "both", "--lectures", id);
  const viewer = await openCatalogue(t, `?lecture=3#token=${cluster.link(await tokenFor("3"))}`);
  const { page } = viewer;
  await viewer.play();
  await page.evaluate(() => (player.currentTime = 1800));
  await viewer.pauseAndSave();
  await page.goto(`${cluster.origin}/?lecture=4#token=${cluster.link(await tokenFor("4"))}`);
  await page.locator("#start").waitFor();
  await page.goBack();
  await page.getByText(/Play from 30:0/).waitFor();
  await viewer.play();
});

test("so does Back from a link that differed only by its token", async (t) => {
  const tokenFor = async (id: string): Promise<string> =>
    cluster.link(await cluster.convoy("token", "two", "--lectures", id));
  const [first, second] = [await tokenFor("3"), await tokenFor("4")];
  const viewer = await openCatalogue(t, `?lecture=3#token=${first}`);
  const { page } = viewer;
  await page.locator("#home").click();
  await Promise.all([
    page.waitForEvent("load"),
    page.evaluate((token) => void (location.hash = `token=${token}`), second),
  ]);
  await viewer.until(() => window.onpopstate !== null);
  await page.evaluate(() => history.go(-2));
  await page.locator(`convoy-player[token^="${first}"]`).waitFor();
});

test("a `start` that is set after the load and before the play applies", async (t) => {
  const viewer = await embed(t, `lecture="3" token="${await newToken()}"`);
  await viewer.until(() => player.duration > 0);
  await viewer.page.evaluate(() => player.setAttribute("start", "1:23"));
  await viewer.play();
  assert.deepEqual(await viewer.runStarts(false), [83 * 25]);
});

test("a page that gets no timers, as a hidden one, goes on after an outage", async (t) => {
  const id = await cluster.ingest("Listening", 20, "-c:a aac");
  const script = `window.sockets = [];
    window.WebSocket = class extends WebSocket {
      constructor(url, protocols) {
        sockets.push(super(window.outage ? url.replace("/v1/", "/away/") : url, protocols));
      }
    };
    const { setInterval: repeat, requestAnimationFrame: draw } = window;
    window.setInterval = (run, period) => repeat(() => window.hidden || run(), period);
    window.requestAnimationFrame = (run) => draw(() => window.hidden || run());`;
  const viewer = await embed(t, `lecture="${id}" token="${await newToken()}"`, script);
  await viewer.play();
  await viewer.watch(25);
  await viewer.page.evaluate("hidden = outage = true; sockets.forEach((each) => each.close())");
  await viewer.until(() => !player.session!.viewing!.playhead.moving);
  await sleep(1000);
  const stoodAt = await viewer.page.evaluate<number>("outage = false, player.currentTime");
  await viewer.until((time) => player.currentTime > time + 1, stoodAt);
});

test("a link that meets another course's sign-in is kept too", async (t) => {
  const token = await cluster.convoy("token", "other", "--lectures", "4");
  const viewer = await openCatalogue(t, `?lecture=3&t=30#token=${cluster.link(token)}`);
  await viewer.until(() => document.cookie.includes("convoy-link=3@0:30"));
});

test("a newer link to that lecture takes its place", async (t) => {
  const token = await cluster.convoy("token", "other", "--lectures", "4");
  const viewer = await openCatalogue(t, `?lecture=3&t=30#token=${cluster.link(token)}`);
  await viewer.until(() => document.cookie.includes("convoy-link=3@0:30"));
  await viewer.page.goto(`${cluster.origin}/?lecture=3&t=50`);
  await viewer.until(() => document.cookie.includes("convoy-link=3@0:50"));
});

test("the picture comes back after a decoder has failed several times", async (t) => {
  const script = `window.failures = 3;
    window.VideoDecoder = class extends VideoDecoder {
      constructor(init) {
        super(init);
        if (failures-- > 0) queueMicrotask(() => (this.close(), init.error()));
      }
    }`;
  const viewer = await embed(t, `lecture="${lecture}" token="${await newToken()}"`, script);
  await viewer.play();
  await viewer.page.getByText("can’t play").waitFor({ state: "detached" });
});

test("a slow decoder's picture stays on the screen", async (t) => {
  const script = `window.VideoDecoder = class extends VideoDecoder {
      constructor({ output, error }) {
        let readyAt = 0;
        const late = (picture) => {
          readyAt = Math.max(readyAt, performance.now()) + 150;
          setTimeout(output, readyAt - performance.now(), picture);
        };
        super({ output: late, error });
      }
    };
    window.blanks = 0;
    const look = () => (blanks += painted.length > 1 && !!player.shadowRoot.querySelector(".outdated"));
    setInterval(look, 20);`;
  const viewer = await embed(t, `lecture="${lecture}" token="${await newToken()}"`, script);
  await viewer.play();
  await viewer.watch(40);
  assert.equal(await viewer.page.evaluate("blanks"), 0);
});

test("a page that has its files in the cache still times its link", async (t) => {
  const viewer = await openCatalogue(
    t,
    `?lecture=${lecture}#token=${cluster.link(await newToken())}`,
  );
  const posterCame = (id: number): boolean =>
    (performance.getEntriesByType("resource") as PerformanceResourceTiming[]).some(
      ({ name, transferSize, encodedBodySize }) =>
        name.endsWith(`/${id}/poster`) && encodedBodySize > 0 && transferSize > encodedBodySize,
    );
  await viewer.until(posterCame, lecture);
  await viewer.page.reload();
  await viewer.until(posterCame, lecture);
});

test("a link that meets a sign-in that has run out is kept for the next", async (t) => {
  const viewer = await openCatalogue(t, `?lecture=${lecture}&t=30#token=stale`);
  await viewer.until(() => document.cookie.includes("convoy-link"));
  await viewer.page.goto(`${cluster.origin}/#token=${cluster.link(await newToken())}`);
  await viewer.page.getByText("Play from 0:30").waitFor();
});

test("a kept link is followed before its lecture's release too", async (t) => {
  const id = String(await cluster.ingest("Early", 5, "-an"));
  const token = await newToken();
  const headers = { Authorization: `Bearer ${token}` };
  await cluster.convoy("lectures", "edit", id, "--release", "2099-01-01T00:00:00Z");
  while ((await fetch(`${cluster.origin}/v1/lectures/${id}`, { headers })).ok) await sleep(100);
  const viewer = await openCatalogue(t, `?lecture=${id}&t=2`);
  await viewer.until(() => document.cookie.includes("convoy-link"));
  await viewer.page.goto(`${cluster.origin}/#token=${cluster.link(token)}`);
  await viewer.page.getByText("opens").waitFor();
});

test("the catalogue keeps trying under an open lecture", async (t) => {
  const viewer = await openCatalogue(t, `?lecture=3#token=${cluster.link(await newToken())}`);
  const { page } = viewer;
  await page.locator("#lectures").getByText("Networks").waitFor();
  await page.evaluate(`window.realFetch = fetch; fetch = () => Promise.reject(new TypeError()); 0`);
  await page.locator("#search").fill("net");
  await page.locator("#message").getByText("Can’t reach").waitFor();
  await page.evaluate(`fetch = realFetch; 0`);
  await page.locator("#message").getByText("Can’t reach").waitFor({ state: "detached" });
});

// Last, as the cluster does not get its edge back.
test("a card opens after the edge that served the catalogue has died", async (t) => {
  const viewer = await openCatalogue(t, `#token=${cluster.link(await newToken())}`);
  await viewer.until(() =>
    performance.getEntriesByType("resource").some(({ name }) => name.endsWith("/start")),
  );
  await cluster.kill(await cluster.nameOf(new URL(cluster.origin).host));
  await viewer.page.locator("#lectures").getByText("Networks").click();
  await viewer.watch(10);
});
