import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { type Browser, chromium, firefox, type Frame, type Page } from "playwright-core";
import type { ConvoyPlayer, Diagnostics } from "../../player/player.js";
import { BARS } from "./cluster.js";

/** Only turns a hang into a failure. */
export const PATIENCE_MS = Number(process.env.PATIENCE_MS ?? 120_000);

export interface Painted {
  frame: number;
  /** The number that the canvas's pixels show. */
  pixels: number;
  width: number;
  at: number;
}

declare global {
  const player: ConvoyPlayer;
  const painted: Painted[];
  /** What goes to the speakers, left and right. */
  const ears: AnalyserNode[];
}

function findProgram(name: string): string {
  return execFileSync("which", [name]).toString().trim();
}

/** Debian's own Firefox, over WebDriver BiDi, with all that it would fetch by itself turned off. */
export function launchFirefox(env: NodeJS.ProcessEnv = {}): Promise<Browser> {
  return firefox.launch({
    channel: "moz-firefox",
    executablePath: process.env.FIREFOX ?? findProgram("firefox-esr"),
    env: { ...process.env, ...env, MOZ_DISABLE_NONLOCAL_CONNECTIONS: "1" },
    firefoxUserPrefs: {
      "app.normandy.enabled": false,
      "app.update.disabledForTesting": true,
      "browser.region.network.url": "",
      "datareporting.policy.dataSubmissionEnabled": false,
      "media.gmp-manager.updateEnabled": false,
      "network.captive-portal-service.enabled": false,
      "network.connectivity-service.enabled": false,
      "services.settings.server": "data:,#remote-settings-dummy/v1",
      "toolkit.telemetry.enabled": false,
    },
  });
}

const IN_FIREFOX = process.env.TEST_BROWSER === "firefox";

/** The options of a test that needs what Playwright cannot do in Firefox. */
export function chromiumOnly(need: string): { skip: string | false } {
  return { skip: IN_FIREFOX && `it needs ${need}` };
}

/** Playwright now and then loses a frame that changes process as quickly as a launch's does. */
export const FRAMES_IN_ONE_PROCESS = ["--disable-site-isolation-trials"];

export function launchBrowser(chromiumArgs: string[] = []): Promise<Browser> {
  return IN_FIREFOX ? launchFirefox() : launchChromium([], chromiumArgs);
}

/** `ignoreDefaultArgs` are Playwright's, some of which turn off what a student's browser does. */
export function launchChromium(
  ignoreDefaultArgs: string[] = [],
  more: string[] = [],
): Promise<Browser> {
  return chromium.launch({
    ignoreDefaultArgs,
    executablePath: process.env.CHROMIUM ?? findProgram("chromium"),
    // Playwright turns off background networking, updates and telemetry.
    args: [
      "--disable-gpu",
      "--disable-quic",
      "--autoplay-policy=document-user-activation-required",
      ...more,
    ],
  });
}

/** Runs in the page, before its own scripts. It looks and listens, and changes nothing. */
export function watchAndListen(bars: number): void {
  Object.assign(window, { painted: [], ears: [] });
  Object.defineProperty(window, "player", { get: () => document.querySelector("convoy-player") });
  const strip = new OffscreenCanvas(bars, 1).getContext("2d", { willReadFrequently: true })!;
  strip.imageSmoothingEnabled = false;
  const look = (event: Event): void => {
    const canvas = player.shadowRoot!.querySelector("canvas")!;
    strip.drawImage(canvas, 0, 0, bars, 1);
    const { data } = strip.getImageData(0, 0, bars, 1);
    let pixels = 0;
    for (let bit = 0; bit < bars; bit++) pixels += Number(data[4 * bit]! > 128) << bit;
    const frame = (event as CustomEvent<number>).detail;
    painted.push({ frame, pixels, width: canvas.width, at: performance.now() });
  };
  window.addEventListener("frame", look, { capture: true });
  window.GainNode = class extends GainNode {
    constructor(context: BaseAudioContext) {
      super(context);
      const channels = this.connect(new ChannelSplitterNode(context));
      for (const side of [0, 1]) {
        ears[side] = new AnalyserNode(context, { fftSize: 32_768, smoothingTimeConstant: 0 });
        channels.connect(ears[side], side);
      }
    }
  };
}

/** Playwright's own waitForFunction needs eval, which the pages' security policies forbid. */
export async function until<Argument>(
  view: Page | Frame,
  holds: string | ((argument: Argument) => unknown),
  argument?: Argument,
): Promise<void> {
  const deadline = Date.now() + PATIENCE_MS;
  while (!(await view.evaluate(holds as (argument: unknown) => unknown, argument))) {
    assert(Date.now() < deadline, `never true: ${holds.toString()}`);
    await view.waitForTimeout(50);
  }
}

export interface PageOptions {
  width?: number;
  touch?: boolean;
  /** Of the course page's address, with its "?". */
  query?: string;
  /** Runs before the page's own scripts. */
  script?: string;
}

/** One device, with nothing stored on it. */
export class Viewer {
  private readonly errors: string[] = [];

  private constructor(readonly page: Page) {
    page.setDefaultTimeout(PATIENCE_MS);
    page.on("pageerror", ({ message }) => {
      // Firefox reports these with what scripts throw.
      if (!/favicon\.ico|connection to .*wss?:|CORS request did not succeed/.test(message))
        this.errors.push(message);
    });
  }

  static async open(browser: Browser, url: string, options: PageOptions = {}): Promise<Viewer> {
    const { width = 1100, touch = false, script } = options;
    const context = await browser.newContext({
      viewport: { width, height: 800 },
      hasTouch: touch,
      ignoreHTTPSErrors: true,
    });
    await context.addInitScript(watchAndListen, BARS);
    // Firefox also runs it in a first, empty document, which has no decoders or storage.
    if (script) await context.addInitScript(`if (isSecureContext) {\n${script}\n}`);
    const viewer = new Viewer(await context.newPage());
    await viewer.page.goto(url);
    return viewer;
  }

  /** Opens a course page of another site, with the security policy that docs/player.md gives. */
  static async openEmbedded(
    browser: Browser,
    server: string,
    attributes: string,
    options: PageOptions = {},
  ): Promise<Viewer> {
    const edges = `${server.replace(/:\d+$/, ":*")} ${server.replace(/^http(.*):\d+$/, "ws$1:*")}`;
    const site = createServer((_, response) => {
      response.setHeader("Content-Type", "text/html");
      response.setHeader(
        "Content-Security-Policy",
        `default-src 'none'; script-src ${server} 'wasm-unsafe-eval'; connect-src ${edges}; media-src blob:`,
      );
      response.end(
        `<script type="module" src="${server}/player.js"></script><convoy-player ${attributes}>`,
      );
    });
    await new Promise<void>((resolve) => site.unref().listen(0, "127.0.0.1", resolve));
    const { port } = site.address() as AddressInfo;
    const address = `http://localhost:${port}/${options.query ?? ""}`;
    const viewer = await Viewer.open(browser, address, options);
    viewer.page.once("close", () => site.close().closeAllConnections());
    return viewer;
  }

  async close(): Promise<void> {
    await this.page.context().close();
    assert.deepEqual(this.errors, []);
  }

  async play(): Promise<void> {
    await this.page.locator("#start").click();
    await this.watch(1);
  }

  /** Returns the saved place, in seconds. */
  async pauseAndSave(): Promise<number> {
    await this.page.evaluate(() => player.pause());
    await this.until(() => player.diagnostics?.saved === player.currentTime);
    return this.page.evaluate(() => player.currentTime);
  }

  /** Waits for so many more frames. */
  async watch(frames: number): Promise<void> {
    const count = await this.page.evaluate(() => painted.length);
    await this.until((wanted) => painted.length >= wanted, count + frames);
  }

  /** Waits for frames that cannot be in the buffer yet. */
  async outlastBuffer(): Promise<void> {
    await this.watch(Math.ceil((await this.diagnostics()).secondsAhead * 25) + 15);
  }

  /** Waits for frames from another edge. */
  async leave(edge: string): Promise<void> {
    await this.until((old) => (player.diagnostics?.edge ?? old) !== old, edge);
    await this.outlastBuffer();
  }

  until<Argument>(holds: (argument: Argument) => unknown, argument?: Argument): Promise<void> {
    return until(this.page, holds, argument);
  }

  async diagnostics(): Promise<Diagnostics> {
    return (await this.page.evaluate(() => player.diagnostics))!;
  }

  /** The first frame of each unbroken run, once every picture is found to be the right one. */
  async runStarts(checkPixels = true): Promise<number[]> {
    const all = await this.page.evaluate(() => painted);
    if (checkPixels)
      assert.deepEqual(
        all.filter(({ frame, pixels }) => frame !== pixels),
        [],
      );
    return all
      .filter(({ frame }, at) => frame - 1 !== all[at - 1]?.frame)
      .map(({ frame }) => frame);
  }

  /** In milliseconds, between two frames, from the painted one with this index on. */
  longestWait(from = 0): Promise<number> {
    return this.page.evaluate((index) => {
      const times = painted.slice(Math.max(index - 1, 0)).map(({ at }) => at);
      return Math.round(Math.max(...times.map((at, next) => at - (times[next - 1] ?? at))));
    }, from);
  }

  /** The loudest pitch on the left. */
  pitch(): Promise<number> {
    return this.page.evaluate(() => {
      const ear = ears[0]!;
      const levels = new Float32Array(ear.frequencyBinCount);
      ear.getFloatFrequencyData(levels);
      return (levels.indexOf(Math.max(...levels)) * ear.context.sampleRate) / ear.fftSize;
    });
  }

  /** By how many milliseconds a second's beep trails its picture: the median of five seconds. */
  async soundLag(): Promise<number> {
    const lags = await this.page.evaluate(async () => {
      const ear = ears[1]!;
      const context = ear.context as AudioContext;
      const samples = new Float32Array(ear.fftSize);
      const found = [];
      while (found.length < 5) {
        await new Promise((resolve) => player.addEventListener("frame", resolve, { once: true }));
        if (painted.at(-1)!.frame % 25 !== 10 || painted.length < 11) continue;
        ear.getFloatTimeDomainData(samples);
        let onset = samples.length - 1;
        while (onset > 0 && Math.abs(samples[onset]!) < 0.2) onset--;
        for (let at = onset; at >= 0 && onset - at < 2000; at--) {
          if (Math.abs(samples[at]!) >= 0.2) onset = at;
        }
        const time = context.currentTime - (samples.length - onset) / context.sampleRate;
        const { contextTime = 0, performanceTime = 0 } = context.getOutputTimestamp();
        found.push(performanceTime + (time - contextTime) * 1000 - painted.at(-11)!.at);
      }
      return found;
    });
    return lags.sort((a, b) => a - b)[2]!;
  }
}

/**
 * Waits until the two are on one stream, and returns its edge. On a crowded machine nodes stall of
 * their own accord. That is one more failure, after which the two may be apart for a while.
 */
export async function shareStream(first: Viewer, second: Viewer): Promise<string> {
  for (const deadline = Date.now() + PATIENCE_MS; ; await first.watch(5)) {
    const [one, other] = [await first.diagnostics(), await second.diagnostics()];
    if (one.shared && one.edge === other.edge && one.stream === other.stream) return one.edge!;
    assert(Date.now() < deadline, `still apart: ${JSON.stringify([one, other])}`);
  }
}
