// One student's way through every feature, in each browser, on a laptop, a phone and in a frame.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { after, before, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Browser, Frame } from "playwright-core";
import { BARS, Cluster } from "./cluster.js";
import {
  allowDownloads,
  assertAccessible,
  ingestAlgebra,
  plainFrame,
  previewedFrame,
  videoPlays,
} from "./study.js";
import { launchChromium, launchFirefox, PATIENCE_MS } from "./viewer.js";
import { WebKit } from "./webkit.js";

interface Screen {
  width: number;
  height: number;
  framed?: boolean;
}

/** What Playwright and WebDriver can both do. */
interface Hands {
  evaluate(script: string): Promise<unknown>;
  press(key: string): Promise<unknown>;
  point(x: number, y: number): Promise<unknown>;
  close(): Promise<unknown>;
}

const SCREENS: Record<string, Screen> = {
  "on a laptop": { width: 1100, height: 800 },
  "on a phone": { width: 390, height: 800 },
  "in a frame": { width: 1100, height: 400, framed: true },
};
const WEBDRIVER_KEYS: Record<string, string> = {
  Tab: "\uE004",
  Shift: "\uE008",
  Enter: "\uE006",
  ArrowDown: "\uE015",
};

let cluster: Cluster;
let lecture: number;
let webkit: WebKit;
let browsers: Record<string, Browser>;

/** A course platform's page, with the frame that a request names. */
const site = createServer(({ url }, response) => {
  response.setHeader("Content-Type", "text/html");
  response.end(`<!doctype html><body style="margin:0"><iframe style="border:0" width=1100 height=400
    allow="autoplay; fullscreen" src="${decodeURIComponent(url!.slice(2))}"></iframe>`);
});

before(async () => {
  await once(site.listen(0, "127.0.0.1"), "listening");
  [cluster, webkit] = await Promise.all([Cluster.start(), WebKit.launch()]);
  const { PULSE_SERVER } = webkit.env;
  browsers = { Chromium: await launchChromium(), Firefox: await launchFirefox({ PULSE_SERVER }) };
  lecture = await ingestAlgebra(cluster);
  await allowDownloads(cluster, lecture);
});

after(async () => {
  site.close().closeAllConnections();
  for (const browser of Object.values(browsers ?? {})) await browser.close();
  await webkit?.close();
  await cluster?.stop();
});

async function inPlaywright(
  browser: Browser,
  url: string,
  { width, height }: Screen,
): Promise<Hands> {
  const page = await browser.newPage({ viewport: { width, height } });
  await page.goto(url);
  const view = (): Frame => page.frames().at(-1)!;
  return {
    evaluate: (script) => view().evaluate(script),
    press: (key) => page.keyboard.press(key),
    point: (x, y) => page.mouse.move(x, y),
    close: () => page.context().close(),
  };
}

async function inWebKit(url: string, { width, framed }: Screen): Promise<Hands> {
  const post = (path: string, body: object) => webkit.command("POST", path, body);
  const act = (type: string, ...actions: object[]) =>
    post("/actions", { actions: [{ type, id: type, actions }] });
  await post("/window/rect", { width, height: 850 });
  await post("/url", { url });
  if (framed) await post("/frame", { id: 0 });
  return {
    evaluate: (script) => post("/execute/sync", { script: `return (${script})`, args: [] }),
    press(chord) {
      const keys = chord.split("+").map((key) => WEBDRIVER_KEYS[key] ?? key);
      const each = (type: string): object[] => keys.map((value) => ({ type, value }));
      return act("key", ...each("keyDown"), ...each("keyUp").reverse());
    },
    point: (x, y) => act("pointer", { type: "pointerMove", x, y }),
    async close() {
      // WebKit keeps its profile, and with it the quality that was chosen.
      await post("/execute/sync", {
        script: `localStorage.removeItem("convoy.player.v1")`,
        args: [],
      });
      await post("/url", { url: "about:blank" });
    },
  };
}

const part = (selector: string): string => `player.shadowRoot.querySelector("${selector}")`;
const NAME_THE_PLAYER = `void Object.defineProperty(window, "player", { get: () => document.querySelector("convoy-player") })`;

function waiter(hands: Hands): (holds: string, step?: () => Promise<unknown>) => Promise<void> {
  return async (holds, step = () => sleep(50)) => {
    for (
      const deadline = Date.now() + PATIENCE_MS;
      !(await hands.evaluate(`Boolean(${holds})`));
      await step()
    )
      assert(Date.now() < deadline, `never true: ${holds}`);
  };
}

async function fillAndFloat(hands: Hands): Promise<void> {
  const until = waiter(hands);
  await until(`document.querySelector("convoy-player")?.shadowRoot?.querySelector("#frame.ready")`);
  await hands.evaluate(NAME_THE_PLAYER);
  const width = await hands.evaluate("innerWidth");
  await until("player.shadowRoot.activeElement", () => hands.press("Tab"));
  await hands.press("k");
  await until(`(${videoPlays.toString()})()`);
  await hands.press("f");
  await until(`${part("#frame:fullscreen")}?.offsetHeight === innerHeight`);
  await hands.press("f");
  await until(`!document.fullscreenElement && innerWidth === ${String(width)}`);

  if (await hands.evaluate("document.pictureInPictureEnabled")) {
    await hands.press("p");
    await until("document.pictureInPictureElement === player");
    await hands.press("p");
    await until("!document.pictureInPictureElement");
  } else {
    await until(`!${part("#float")}.offsetWidth`);
  }
}

async function tour(hands: Hands, screen: Screen): Promise<void> {
  const until = waiter(hands);
  const tabTo = (selector: string, key = "Tab"): Promise<void> =>
    until(
      `(player?.shadowRoot.activeElement ?? document.activeElement).matches("${selector}")`,
      () => hands.press(key),
    );

  await until(`document.querySelector("#lectures a") && document.documentElement.lang === "es"`);
  await hands.evaluate(NAME_THE_PLAYER);
  await tabTo("#search");
  for (const letter of "eigenvalues") await hands.press(letter);
  // The results for a part of the word are about to be replaced.
  await until(
    `performance.getEntriesByType("resource").filter(({ name }) => name.includes("=eigenvalues")).length > 1`,
  );
  await until(`location.search.includes("eigenvalues") && document.querySelector("#moments a")`);
  await assertAccessible(hands);
  await tabTo("#moments a");
  await hands.press("Enter");
  await until(`player?.currentTime > 40.2 && (${videoPlays.toString()})()`);
  await hands.press("k");
  await until(
    screen.framed ? "player.offsetHeight === 400" : "player.offsetWidth > 0.85 * innerWidth",
  );

  const bar = (await hands.evaluate(
    `${part("#scrub")}.getBoundingClientRect().toJSON()`,
  )) as DOMRect;
  await hands.point(Math.round(bar.x + bar.width / 4), Math.round(bar.y + 12));
  await until(`(${previewedFrame.toString()})(${BARS}) === 350`);
  await hands.point(1, 1);
  await hands.press("t");
  await tabTo("#chapters-tab");
  await until(part("#transcript [aria-current]"));
  await assertAccessible(hands);
  await hands.press("Enter");
  await tabTo("#chapters button");
  await hands.press("Enter");
  await until("player.currentTime < 39");
  await hands.press("t");

  await tabTo("#settings");
  await hands.press("Enter");
  await tabTo("#quality");
  await until(`${part("#quality")}.lastChild.selected`, () => hands.press("ArrowDown"));
  await hands.evaluate("void player.play()");
  await until("player.diagnostics.rendition === player.session.lecture.sound_rendition.id");
  await tabTo("#television");
  await hands.press("Enter");
  await until(`/Enlace copiado|lecture.m3u8/.test(${part(".notice")}.textContent)`);
  // WebKit would ask where to save the file, in a window that its driver cannot reach.
  await hands.evaluate(`void (HTMLAnchorElement.prototype.click = function () {
    fetch(this.href).then((file) => file.blob()).then(({ size }) => (window.downloaded = size)) })`);
  await tabTo("#settings");
  await hands.press("Enter");
  await tabTo("#download");
  await hands.press("Enter");
  await until("window.downloaded > 0 && downloaded === player.session.lecture.download_bytes");

  await hands.evaluate("void (player.pause(), (player.currentTime = 20))");
  await until("player.diagnostics.saved === 20");
  await tabTo(screen.framed ? "#leave" : "#home", "Shift+Tab");
  await hands.press("Enter");
  await until(`document.querySelector("#begun a")?.offsetWidth`);
  await tabTo("#begun a");
  await hands.evaluate("window.VideoDecoder = undefined");
  await hands.press("Enter");
  await until(
    `player?.currentTime > 20.4 && Math.abs((${plainFrame.toString()})(${BARS}) - 25 * player.currentTime) < 10`,
  );
  await assertAccessible(hands);
}

async function open(t: TestContext, name: string, screen: Screen, query: string): Promise<Hands> {
  const page = `${cluster.origin}/?${query}#token=${cluster.link(await cluster.convoy("token", t.name))}`;
  const { port } = site.address() as AddressInfo;
  const url = screen.framed ? `http://127.0.0.1:${port}/?${encodeURIComponent(page)}` : page;
  const browser = browsers[name];
  const hands = await (browser ? inPlaywright(browser, url, screen) : inWebKit(url, screen));
  t.after(() => hands.close());
  return hands;
}

for (const name of ["Chromium", "Firefox", "WebKit"]) {
  for (const [where, screen] of Object.entries(SCREENS)) {
    // Playwright waits for ever on a frozen browser.
    test(`${name} ${where}`, { timeout: 3 * PATIENCE_MS }, async (t) => {
      const hands = await open(t, name, screen, "lang=es");
      t.diagnostic(`the window is ${String(await hands.evaluate("innerWidth"))} px wide`);
      // Reading it would freeze Firefox only now and then.
      if (name === "Firefox") {
        await hands.evaluate(`void Object.defineProperty(AudioContext.prototype, "outputLatency",
          { get: () => void (window.askedForLatency = true) })`);
      }
      await tour(hands, screen);
      assert(!(await hands.evaluate("window.askedForLatency")));
    });
    test(`${name} fills the screen ${where}`, { timeout: 3 * PATIENCE_MS }, async (t) => {
      const hands = await open(t, name, screen, `lecture=${lecture}`);
      t.diagnostic(
        `it can float: ${String(await hands.evaluate("document.pictureInPictureEnabled"))}`,
      );
      await fillAndFloat(hands);
    });
  }
}
