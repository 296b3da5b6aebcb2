// The student's latest place is never lost, and each other place is offered.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { after, before, test, type TestContext } from "node:test";
import type { Browser } from "playwright-core";
import type { Start } from "../../player/api.js";
import { Cluster } from "./cluster.js";
import { chromiumOnly, launchBrowser, PATIENCE_MS, until, Viewer } from "./viewer.js";

const CAPTIONS = "WEBVTT\n\n00:00.000 --> 00:30.000\nAn early cue\n";

// The page's viewings tell of a minute's play, and so none is a glance.
// Once a page has set `playedAll`, they also tell of having played all from the start.
const LONG_VIEWINGS = `const write = JSON.stringify;
  JSON.stringify = (value) => write(value, (name, field) =>
    name === "played" ? 1500 : name === "runs" && field && window.playedAll ? [0, field.at(-1)] : field)`;

let cluster: Cluster;
let browser: Browser;
let lecture: number;
let students = 0;

before(async () => {
  cluster = await Cluster.start();
  browser = await launchBrowser();
  lecture = await cluster.ingest("Places", 60, "-c:a aac", CAPTIONS);
});

after(async () => {
  await browser?.close();
  await cluster?.stop();
});

function newToken(): Promise<string> {
  return cluster.convoy("token", `student-${++students}`, "--lectures", `3,4,${lecture}`);
}

async function embed(
  context: TestContext,
  attributes: string,
  options?: Parameters<typeof Viewer.openEmbedded>[3],
): Promise<Viewer> {
  const viewer = await Viewer.openEmbedded(browser, cluster.origin, attributes, options);
  context.after(() => viewer.close());
  return viewer;
}

/** In seconds, the latest first. */
async function keptPlaces(token: string, id = 3): Promise<number[]> {
  const headers = { Authorization: `Bearer ${token}` };
  const response = await fetch(`${cluster.origin}/v1/lectures/${id}/start`, { headers });
  const { places } = (await response.json()) as Start;
  return places!.map(({ frame }) => frame / 25);
}

async function storedSeconds(token: string, id: number): Promise<number | null> {
  return (await keptPlaces(token, id))[0] ?? null;
}

/** Plays a little from there, and pauses with the place saved. */
async function leaveOffAt(viewer: Viewer, seconds: number): Promise<number> {
  await viewer.until(() => player.duration > 0);
  await viewer.page.evaluate((time) => (player.currentTime = time), seconds);
  await viewer.play();
  // Only a viewing that plays can make its place the latest.
  await viewer.until(() => player.diagnostics?.saved !== undefined);
  return viewer.pauseAndSave();
}

test("leaving a tab that was left behind does not save its place over the later one", async (t) => {
  const token = await newToken();
  const first = await embed(t, `lecture="3" token="${token}"`);
  await leaveOffAt(first, 41);
  const second = await embed(t, `lecture="3" token="${token}"`);
  const there = await leaveOffAt(second, 141);
  for (const { page } of [second, first]) await page.goto("about:blank");
  await first.page.waitForTimeout(1000);
  assert.equal(await storedSeconds(token, 3), there);
});

test("Play in a tab that was left behind plays, and one press goes to either place", async (t) => {
  const token = await newToken();
  const first = await embed(t, `lecture="3" token="${token}"`);
  await leaveOffAt(first, 41);
  const there = await leaveOffAt(await embed(t, `lecture="3" token="${token}"`), 141);
  await first.page.keyboard.press("k");
  await first.page.getByRole("button", { name: "Continue from 2:21" }).waitFor();
  await first.watch(10);
  const here = await first.pauseAndSave();
  assert.deepEqual(await keptPlaces(token), [here, there]);

  await first.page.getByRole("button", { name: "Continue from 2:21" }).click();
  await first.until((frame) => painted.at(-1)!.frame > frame, there * 25);
  await first.page.getByRole("button", { name: /^Continue from 0:4/ }).waitFor();
  const further = await first.pauseAndSave();
  assert.deepEqual(await keptPlaces(token), [further, here]);
  assert.equal((await first.runStarts(false)).at(-1), Math.round(there * 25));
});

test("offers do not move Play from under the pointer", async (t) => {
  const attributes = `lecture="3" token="${await newToken()}"`;
  const alone = await embed(t, attributes, { query: "?t=5" });
  await alone.page.getByText("Play from 0:05").waitFor();
  const box = await alone.page.locator("#start").boundingBox();
  for (const seconds of [41, 141]) await leaveOffAt(await embed(t, attributes), seconds);
  const { page } = await embed(t, attributes, { query: "?t=5" });
  await page.getByRole("button", { name: "Continue from 0:41" }).waitFor();
  await page.getByText("Play from 0:05").waitFor();
  assert.deepEqual(await page.locator("#start").boundingBox(), box);
});

test("an offer that is taken during play brings its own pictures and sound", async (t) => {
  const attributes = `lecture="${lecture}" token="${await newToken()}"`;
  const there = await leaveOffAt(await embed(t, attributes), 40.5);
  const viewer = await embed(t, attributes, { query: "?t=5" });
  await viewer.play();
  await viewer.page.getByRole("button", { name: "Continue from 0:40" }).click();
  await viewer.watch(25);
  assert(Math.abs(await viewer.soundLag()) < 100);
  assert.deepEqual(await viewer.runStarts(), [125, Math.round(there * 25)]);
});

test("a student with one device steps back from their place, and Play plays", async (t) => {
  const token = await newToken();
  const viewer = await embed(t, `lecture="3" token="${token}"`);
  await leaveOffAt(viewer, 120);
  await viewer.page.reload();
  await viewer.page.getByRole("button", { name: "Play from 2:00" }).focus();
  await viewer.page.keyboard.press("j");
  await viewer.page.locator("#start").waitFor({ state: "hidden" });
  await viewer.until(() => painted.length > 0);
  await viewer.page.keyboard.press("k");
  await viewer.watch(25);
  assert(await viewer.page.getByLabel("Other saved places").isHidden());
  const saved = await viewer.pauseAndSave();
  assert(saved > 110 && saved < 120);
  assert.deepEqual(await keptPlaces(token), [saved]);
});

test("a laptop's offer follows the phone, while it plays on and once it is paused", async (t) => {
  const token = await newToken();
  const laptop = await embed(t, `lecture="3" token="${token}" start="600"`);
  await laptop.play();
  await laptop.until(() => player.diagnostics?.saved);
  const phone = await embed(t, `lecture="3" token="${token}"`);
  await leaveOffAt(phone, 10);
  // A skip saves at once.
  await laptop.page.keyboard.press("l");
  await laptop.page.getByText("You reached 0:10 in another tab").waitFor();
  await phone.page.evaluate(() => (player.currentTime = 151));
  await laptop.page.getByText("You reached 2:31 in another tab").waitFor();
  assert(await laptop.page.evaluate(() => !player.paused));
  const own = await laptop.pauseAndSave();
  assert.deepEqual(await keptPlaces(token), [151, own]);
  await phone.page.evaluate(() => (player.currentTime = 200));
  await laptop.page.getByRole("button", { name: "Continue from 3:20" }).waitFor();
});

for (const [storage, script] of Object.entries({
  "its storage": "",
  "no storage": `Object.defineProperty(window, "localStorage", { get: () => undefined })`,
})) {
  test(`ten reloads of a link, with ${storage}, leave another device's place`, async (t) => {
    const token = await newToken();
    const attributes = `lecture="3" token="${token}"`;
    const there = await leaveOffAt(await embed(t, attributes, { script: LONG_VIEWINGS }), 900);
    const viewer = await embed(t, attributes, { script: `${LONG_VIEWINGS}; ${script}` });
    for (let load = 1; load <= 10; load++) {
      await leaveOffAt(viewer, 60 * load);
      await viewer.page.reload();
    }
    assert.deepEqual((await keptPlaces(token)).map(Math.floor), [600, 540, 480, Math.floor(there)]);
    await viewer.page.getByRole("button", { name: "Continue from 15:00" }).waitFor();
  });
}

test("offers can be put away, brought back and taken with the keyboard", async (t) => {
  const token = await newToken();
  for (const seconds of [300, 600])
    await leaveOffAt(await embed(t, `lecture="3" token="${token}"`), seconds);
  const viewer = await embed(t, `lecture="3" token="${token}" start="60"`);
  const { page } = viewer;
  const press = async (name: string): Promise<void> => {
    const button = page.getByRole("button", { name });
    await button.waitFor();
    for (let tabs = 0; !(await button.evaluate((it) => it.matches(":focus"))); tabs++) {
      assert(tabs < 30, `Tab does not reach ${name}`);
      await page.keyboard.press("Tab");
    }
    await page.keyboard.press("Enter");
  };
  await page.getByRole("status").getByText("You have other saved places.").waitFor();
  await press("Dismiss");
  await page.getByText("Continue from 10:00").waitFor({ state: "hidden" });
  await page.keyboard.press("k");
  await viewer.watch(5);
  await press("Other saved places");
  await press("Continue from 5:00");
  await viewer.until(() => player.currentTime > 300 && player.currentTime < 310);
  await page.keyboard.press("k");
  await viewer.until(() => player.paused);
});

test("a place that was passed or put away waits behind the bookmark", async (t) => {
  const token = await newToken();
  const viewer = await embed(t, `lecture="3" token="${token}"`, { script: LONG_VIEWINGS });
  const { page } = viewer;
  const bookmark = page.getByRole("button", { name: "Other saved places" });
  const opensWithOffers = async (): Promise<boolean> => {
    await page.reload();
    await bookmark.waitFor();
    return (await bookmark.getAttribute("aria-expanded")) === "true";
  };
  await leaveOffAt(viewer, 300);
  await page.reload();
  await leaveOffAt(viewer, 600);
  assert(await opensWithOffers(), "what follows 5:00 was never played");
  await page.evaluate("window.playedAll = true");
  await viewer.play();
  await viewer.pauseAndSave();
  assert(!(await opensWithOffers()), "5:00 has been passed");
  await leaveOffAt(viewer, 60);
  assert(await opensWithOffers(), "10:00 lies ahead");
  await bookmark.click();
  assert(!(await opensWithOffers()), "it has been put away");
  await bookmark.click();
  await page.getByRole("button", { name: "Continue from 10:00" }).click();
  await viewer.until(() => player.currentTime > 600);
});

test("a link's moment that has played does not come back with its lecture", async (t) => {
  const viewer = await embed(t, `lecture="3" token="${await newToken()}"`);
  const { page } = viewer;
  const change = async (id: number): Promise<void> => {
    await page.evaluate((id) => player.setAttribute("lecture", String(id)), id);
    await until(page, `player.session?.lecture.id === ${id}`);
  };
  await page.evaluate(() => history.replaceState(null, "", "?t=10"));
  await change(4);
  await viewer.play();
  await page.evaluate(() => (player.currentTime = 60));
  const place = await viewer.pauseAndSave();
  await change(3);
  await change(4);
  assert.equal(await page.evaluate(() => player.currentTime), place);
});

test("a page that writes the same lecture and server again does not stop it", async (t) => {
  const viewer = await embed(
    t,
    `lecture="3" server="${cluster.origin}" token="${await newToken()}"`,
  );
  await viewer.play();
  const goesOn = await viewer.page.evaluate(() => {
    for (const name of ["lecture", "server"]) player.setAttribute(name, player.getAttribute(name)!);
    return !player.paused;
  });
  assert(goesOn);
});

test("a reload of the catalogue goes on from the place, once a link's moment has played", async (t) => {
  const link = `${cluster.origin}/?lecture=3&t=83#token=${cluster.link(await newToken())}`;
  const viewer = await Viewer.open(browser, link);
  t.after(() => viewer.close());
  await viewer.play();
  await viewer.page.keyboard.press("5");
  await viewer.pauseAndSave();
  await viewer.page.reload();
  assert.match(await viewer.page.getByText("Play from").innerText(), /30:00/);
});

test("a pause within an outage of the store is kept, and so is the place from before", async (t) => {
  const token = await newToken();
  const there = await leaveOffAt(await embed(t, `lecture="3" token="${token}"`), 141);
  const settings = await readFile(cluster.path("convoy.toml"), "utf8");
  const signalStore = async (signal: NodeJS.Signals): Promise<void> => {
    for (const [name] of settings.matchAll(/(?<=^\[nodes\.)store[^\]]*/gm))
      await cluster.kill(name, signal);
  };
  await signalStore("SIGSTOP");
  t.after(() => signalStore("SIGCONT"));
  const viewer = await embed(t, `lecture="3" token="${token}" start="41"`);
  await viewer.play();
  await viewer.watch(5);
  await viewer.page.keyboard.press("k");
  await viewer.page.getByText("isn’t being saved").waitFor();
  await signalStore("SIGCONT");
  const here = await viewer.pauseAndSave();
  assert.deepEqual(new Set(await keptPlaces(token)), new Set([here, there]));
  await viewer.page.getByText("You have another saved place.").waitFor();
  await viewer.page.getByRole("button", { name: "Continue from 2:21" }).waitFor();
});

test("after an erasure the player says so, and saves nothing until Play is pressed", async (t) => {
  const token = await newToken();
  const student = `student-${students}`;
  await leaveOffAt(await embed(t, `lecture="3" token="${token}"`), 141);
  const viewer = await embed(t, `lecture="3" token="${token}"`);
  await leaveOffAt(viewer, 41);
  await cluster.convoy("positions", "erase", student);
  await viewer.page.keyboard.press("l");
  await viewer.page.getByText("were erased").waitFor();
  assert(await viewer.page.getByText("Continue from").isHidden());
  assert.deepEqual(await keptPlaces(token), []);
  await viewer.page.keyboard.press("k");
  await viewer.until(() => player.diagnostics!.saved! > 50);
  const saved = await viewer.pauseAndSave();
  assert.deepEqual(await keptPlaces(token), [saved]);
  assert(await viewer.page.getByText("were erased").isHidden());
});

test("a student who was sent back is still offered another device's place", async (t) => {
  const token = await newToken();
  const first = await embed(t, `lecture="3" token="${token}"`);
  await leaveOffAt(first, 41);
  // As a failure with no quorum does.
  await first.page.evaluate(() => player.session!.viewing!.place.rewind(25));
  await first.page.getByText("had to go back").waitFor();
  await first.until(() => player.diagnostics?.saved === 1);
  await leaveOffAt(await embed(t, `lecture="3" token="${token}"`), 141);
  await first.page.keyboard.press("k");
  for (const name of [/^Continue from 2:2/, /^Return to 0:4/])
    await first.page.getByRole("button", { name }).waitFor();
});

test("the last save of a lecture is made with its own token, and not the next one's", async (t) => {
  const tokenFor = (id: string): Promise<string> =>
    cluster.convoy("token", "ida", "--lectures", id);
  const [own, next] = [await tokenFor("3"), await tokenFor("4")];
  // The test ends the page's connections, as a failed edge would.
  const script = `window.sockets = [];
    window.WebSocket = class extends WebSocket {
      constructor(...given) {
        sockets.push(super(...given));
      }
    }`;
  const viewer = await embed(t, `lecture="3" token="${own}"`, { script });
  await viewer.play();
  await viewer.watch(20);
  const left = await viewer.page.evaluate((token) => {
    for (const socket of Reflect.get(window, "sockets") as WebSocket[]) socket.close();
    player.pause();
    const { currentTime } = player;
    player.token = token;
    player.setAttribute("lecture", "4");
    return currentTime;
  }, next);
  const deadline = Date.now() + PATIENCE_MS;
  while ((await storedSeconds(own, 3)) !== left) {
    assert(Date.now() < deadline, "it was never saved");
    await viewer.page.waitForTimeout(50);
  }
});

test("a new token of another student loads their place, and leaves both as they were", async (t) => {
  const [ada, bob] = [await newToken(), await newToken()];
  const bobs = await leaveOffAt(await embed(t, `lecture="3" token="${bob}"`), 1200);
  const viewer = await embed(t, `lecture="3" token="${ada}"`);
  const adas = await leaveOffAt(viewer, 60);
  await viewer.page.evaluate((token) => (player.token = token), bob);
  await viewer.page.getByText(/Play from 20:0/).waitFor();
  assert.deepEqual([await storedSeconds(ada, 3), await storedSeconds(bob, 3)], [adas, bobs]);
});

test("a link's moment is used once", async (t) => {
  const viewer = await embed(t, `lecture="3" token="${await newToken()}"`, { query: "?t=83" });
  await leaveOffAt(viewer, 600);
  await viewer.page.evaluate(async () => {
    const element = player;
    element.remove();
    await new Promise((resolve) => setTimeout(resolve));
    document.body.append(element);
  });
  await viewer.page.getByText(/Play from 10:0/).waitFor();
});

test("a link's moment and the saved place are both offered", async (t) => {
  const token = await newToken();
  const there = await leaveOffAt(await embed(t, `lecture="3" token="${token}"`), 180);
  const viewer = await embed(t, `lecture="3" token="${token}"`, { query: "?t=1:23" });
  await viewer.page.getByRole("button", { name: "Play from 1:23" }).waitFor();
  await viewer.page.getByRole("button", { name: /^Continue from 3:0/ }).click();
  await viewer.watch(5);
  assert.deepEqual(await viewer.runStarts(false), [Math.round(there * 25)]);
});

test("a look at `currentTime` gives a link's moment to no lecture", async (t) => {
  const viewer = await embed(t, `token="${await newToken()}"`, { query: "?t=83" });
  await viewer.until(() => customElements.get("convoy-player") !== undefined);
  await viewer.page.evaluate(() => {
    player.setAttribute("lecture", "3");
    void player.currentTime;
    player.setAttribute("lecture", "4");
  });
  await viewer.until(() => player.duration > 0);
  assert.equal(await viewer.page.evaluate(() => player.currentTime), 83);
});

test("a script that plays from a link's moment leaves the saved place on offer", async (t) => {
  const token = await newToken();
  const there = await leaveOffAt(await embed(t, `lecture="3" token="${token}"`), 180);
  const viewer = await embed(t, `lecture="3" token="${token}" start="83"`);
  await viewer.until(() => player.duration > 0);
  await viewer.page.evaluate(() => player.play());
  await viewer.watch(5);
  const here = await viewer.pauseAndSave();
  assert.deepEqual(await keptPlaces(token), [here, there]);
  await viewer.page.getByRole("button", { name: /^Continue from 3:0/ }).waitFor();
});

test("a moment to start at belongs to one lecture", async (t) => {
  const token = await newToken();
  const linked = await embed(t, `lecture="3" token="${token}"`, { query: "?t=83" });
  const attributed = await embed(t, `lecture="3" token="${token}" start="83"`);
  const scripted = await embed(t, `token="${token}"`);
  await scripted.until(() => customElements.get("convoy-player") !== undefined);
  await scripted.page.evaluate(() => {
    player.setAttribute("lecture", "3");
    player.currentTime = 83;
  });
  for (const viewer of [linked, attributed, scripted]) {
    await viewer.page.getByText("Play from 1:23").waitFor();
    await viewer.page.evaluate(() => player.setAttribute("lecture", "4"));
    await viewer.play();
    assert.deepEqual(await viewer.runStarts(false), [0]);
    await viewer.page.evaluate(() => player.remove());
    await leaveAtStart(token);
  }

  async function leaveAtStart(student: string): Promise<void> {
    const viewer = await embed(t, `lecture="4" token="${student}" start="0"`);
    await viewer.play();
    await viewer.until(() => player.diagnostics?.saved !== undefined);
    await viewer.page.evaluate(() => {
      player.pause();
      player.currentTime = 0;
    });
    await viewer.until(() => player.diagnostics?.saved === 0);
  }
});

test("a link that is copied from a page's second player leads to that one's moment", async (t) => {
  const token = await newToken();
  const script = `document.addEventListener("DOMContentLoaded", () => {
    document.body.appendChild(player.cloneNode()).setAttribute("lecture", "4");
    navigator.clipboard.writeText = async (link) => (window.copied = link);
  })`;
  const first = await embed(t, `lecture="3" token="${token}"`, { script });
  const second = first.page.locator(`[lecture="4"]`);
  await second.getByLabel("Position").fill(String(83 * 25));
  await second.locator("#link").click();
  const query = new URL(await first.page.evaluate<string>("copied")).search;
  const { page } = await embed(t, `lecture="3" token="${token}"`, { script, query });
  await page.locator(`[lecture="4"]`).getByText("Play from 1:23").waitFor();
  assert.equal(await page.evaluate(() => player.currentTime), 0);
});

test("a `start` that is set with the lecture applies to it", async (t) => {
  const viewer = await embed(t, `lecture="3" token="${await newToken()}" start="83"`);
  await viewer.page.getByText("Play from 1:23").waitFor();
  await viewer.page.evaluate(() => {
    player.setAttribute("start", "90");
    player.setAttribute("lecture", "4");
  });
  await viewer.page.getByText("Play from 1:30").waitFor();
});

test(
  "a tap on the hidden seek bar only brings the controls back",
  chromiumOnly("touch"),
  async (t) => {
    const attributes = `lecture="3" token="${await newToken()}"`;
    const viewer = await embed(t, attributes, { width: 390, touch: true });
    await viewer.page.locator("#start").tap();
    await viewer.page.getByLabel("Full screen").tap();
    await viewer.until(() => document.fullscreenElement);
    const { x, y, width } = (await viewer.page.getByLabel("Position").boundingBox())!;
    const barOpacity = (wanted: string): boolean =>
      getComputedStyle(player.shadowRoot!.querySelector("#bar")!).opacity === wanted;
    await viewer.until(barOpacity, "0");
    await viewer.page.touchscreen.tap(x + width / 2, y + 12);
    await viewer.until(barOpacity, "1");
    await viewer.watch(10);
    assert.deepEqual(await viewer.runStarts(false), [0]);
    await viewer.page.touchscreen.tap(x + width / 2, y + 12);
    await viewer.until(() => player.currentTime > 1700);
  },
);

test(
  "with autoplay blocked, the lecture waits for a click and nothing is saved",
  chromiumOnly("a page that has had no click"),
  async (t) => {
    const token = await newToken();
    // Anything that the test runs in the page counts as a click, so the page plays by itself.
    const script = `addEventListener("ready", () => {
    player.play();
    setTimeout(() => console.log("waited"), 2000);
  }, true)`;
    const viewer = await embed(t, `lecture="${lecture}" token="${token}"`, { script });
    await viewer.page.waitForEvent("console", (message) => message.text() === "waited");
    await viewer.page.getByText("wants a click").waitFor();
    assert.deepEqual(await viewer.runStarts(), []);
    assert.equal(await storedSeconds(token, lecture), null);
    await viewer.play();
    await viewer.page.getByText("wants a click").waitFor({ state: "detached" });
  },
);

async function assertNothingOldShows({ page }: Viewer): Promise<void> {
  await page.getByText("An early cue").waitFor({ state: "hidden" });
  const opacity = await page.locator("#picture").evaluate((it) => getComputedStyle(it).opacity);
  assert.equal(opacity, "0");
}

test("a seek to the end shows the last picture, and no old one or its caption", async (t) => {
  const viewer = await embed(t, `lecture="${lecture}" token="${await newToken()}"`);
  await viewer.play();
  await viewer.page.getByText("An early cue").waitFor();
  for (const edge of ["edge-1", "edge-2"]) await cluster.kill(edge, "SIGSTOP");
  await viewer.page.keyboard.press("End");
  await assertNothingOldShows(viewer);
  for (const edge of ["edge-1", "edge-2"]) await cluster.kill(edge, "SIGCONT");
  await until(viewer.page, "player.presentation.painted === player.duration * 25 - 1");
  await viewer.page.locator("#frame:not(.outdated)").waitFor();
  await viewer.page.getByText("Watch again").click();
  await viewer.page.getByText("An early cue").waitFor();
});

test("nor does a paused seek that no edge answers", async (t) => {
  const viewer = await embed(t, `lecture="${lecture}" token="${await newToken()}"`);
  await viewer.play();
  await viewer.pauseAndSave();
  await viewer.page.getByText("An early cue").waitFor();
  for (const edge of ["edge-1", "edge-2"]) await cluster.kill(edge, "SIGSTOP");
  await viewer.page.evaluate(() => (player.currentTime = 50));
  await assertNothingOldShows(viewer);
  for (const edge of ["edge-1", "edge-2"]) await cluster.kill(edge, "SIGCONT");
  await viewer.until(() => painted.at(-1)?.frame === 1250);
});

test("a key that is held while the page opens another lecture does not move that one", async (t) => {
  const viewer = await embed(t, `lecture="3" token="${await newToken()}"`);
  const { page } = viewer;
  await page.locator("#frame.ready").focus();
  for (let repeats = 0; repeats < 3; repeats++) await page.keyboard.down("ArrowRight");
  await page.evaluate(() => {
    player.setAttribute("start", "600");
    player.setAttribute("lecture", "4");
  });
  await until(page, "player.session?.lecture.id === 4");
  await page.keyboard.down("ArrowRight");
  await page.keyboard.up("ArrowRight");
  assert.equal(await page.evaluate(() => player.currentTime), 600);
  await page.locator("#now").getByText("10:00").waitFor();
});

test("a new start that is written with the playing lecture opens it there", async (t) => {
  const viewer = await embed(t, `lecture="3" token="${await newToken()}"`);
  const { page } = viewer;
  const write = async (attributes: Record<string, string>): Promise<number> => {
    await page.evaluate((attributes) => {
      for (const [name, value] of Object.entries(attributes)) player.setAttribute(name, value);
    }, attributes);
    await until(page, "player.session !== undefined");
    return page.evaluate(() => player.currentTime);
  };
  await viewer.play();
  assert.equal(await write({ start: "600", lecture: "3" }), 600);
  await page.evaluate(() => player.play());
  await viewer.until(() => player.currentTime > 600);
  assert((await write({ start: "600", lecture: "3" })) > 600, "nothing has changed");
  assert.equal(await write({ lecture: "3", start: "900" }), 900);
});

test("a link's moment that has played leaves the same moment of another lecture", async (t) => {
  const viewer = await embed(t, `lecture="3" token="${await newToken()}"`);
  const follow = async (id: number): Promise<number> => {
    await viewer.page.evaluate((id) => {
      history.pushState(null, "", `?t=600&t_lecture=${id}`);
      player.setAttribute("lecture", String(id));
    }, id);
    await until(viewer.page, `player.session?.lecture.id === ${id}`);
    return viewer.page.evaluate(() => player.currentTime);
  };
  assert.equal(await follow(4), 600);
  await viewer.play();
  await viewer.until(() => player.currentTime > 601);
  assert.equal(await follow(3), 600);
});
