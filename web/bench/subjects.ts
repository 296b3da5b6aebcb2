// The players that are measured. Each has its page, and all that the page fetches before a click.

import { spawn } from "node:child_process";
import { copyFile, readFile, writeFile } from "node:fs/promises";
import { createRequire } from "node:module";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import type Hls from "hls.js";
import type { Page } from "playwright-core";
import { Student } from "../headless/student.js";
import type { Lecture } from "../player/api.js";
import { renditionOf } from "../player/core/protocol.js";
import type { Viewing } from "../player/core/viewing.js";
import type { ConvoyPlayer } from "../player/player.js";
import { launchBrowser } from "../test/browser/viewer.js";
import type { Recording } from "./record.js";

export const LECTURE = 100_000;
export const NGINX_PORT = 8443;

export interface Subject {
  /** Each returns the time at which it acted. */
  start(frame: number): Promise<number>;
  seek(frame: number): Promise<number>;
  now(): Promise<number>;
  edge(): Promise<string | undefined>;
  finish(): Promise<Pick<Recording, "pictures" | "connections">>;
}

declare const pictures: Recording["pictures"];
declare const subject: ConvoyPlayer;
declare const video: HTMLVideoElement;
declare const hls: Hls;

async function openPage(url: string): Promise<Page> {
  const browser = await launchBrowser();
  // Wide enough for the standard rendition.
  const page = await browser.newPage({
    viewport: { width: 900, height: 520 },
    ignoreHTTPSErrors: true,
  });
  await page.goto(url);
  return page;
}

function inPage(page: Page): Pick<Subject, "now" | "finish"> {
  let connections = 0;
  page.on("websocket", () => connections++);
  return {
    now: () => page.evaluate(() => performance.now()),
    async finish() {
      const seen = await page.evaluate(() => pictures);
      await page.context().browser()!.close();
      return { pictures: seen, connections };
    },
  };
}

export async function convoyInChromium(origin: string, token: string): Promise<Subject> {
  // Any page of the edge's that has no script of its own.
  const page = await openPage(`${origin}/v1/map`);
  await page.evaluate(
    async ([id, jwt]) => {
      const module = "/player.js";
      await import(module);
      const element = document.createElement("convoy-player");
      Object.assign(window, { subject: element, pictures: [] });
      element.setAttribute("lecture", id!);
      element.token = jwt!;
      element.addEventListener("frame", (event) => {
        const { rendition, steered, shared } = element.diagnostics!;
        const shown = element.session!.lecture.renditions!.find(({ id }) => id === rendition);
        const frame = (event as CustomEvent<number>).detail;
        pictures.push({
          at: performance.now(),
          frame,
          kbit_s: shown?.mean_kbit_s ?? 0,
          steered,
          shared,
        });
      });
      document.body.replaceChildren(element);
      await new Promise((resolve) => element.addEventListener("ready", resolve));
    },
    [String(LECTURE), token],
  );
  const jump = (frame: number): Promise<number> =>
    page.evaluate((time) => {
      const at = performance.now();
      subject.currentTime = time;
      if (subject.paused) void subject.play();
      return at;
    }, frame / 25);
  const edge = (): Promise<string | undefined> => page.evaluate(() => subject.diagnostics?.edge);
  return { ...inPage(page), start: jump, seek: jump, edge };
}

/** The same decisions with no browser, for a tenth of the processor time. */
export async function convoyInNode(server: string, token: string): Promise<Subject> {
  const seen: Recording["pictures"] = [];
  let connections = 0;
  const student = new Student({
    server,
    token,
    onDialled: () => connections++,
    onShown(frame, payload) {
      const { lecture, viewing } = session as { lecture: Lecture; viewing: Viewing };
      const { mean_kbit_s } = lecture.renditions!.find(({ id }) => id === renditionOf(payload))!;
      const steered = viewing.playhead.steered;
      const shared = viewing.feed.flowing && viewing.feed.reception.shared;
      seen.push({ at: performance.now(), frame, kbit_s: mean_kbit_s, steered, shared });
    },
  });
  const session = student.show(await student.load(LECTURE));
  session.warmUp();
  const jump = (frame: number): Promise<number> => {
    const at = performance.now();
    session.seek(frame);
    if (session.paused) session.play();
    return Promise.resolve(at);
  };
  return {
    start: jump,
    seek: jump,
    now: () => Promise.resolve(performance.now()),
    edge: () => Promise.resolve(session.viewing?.feed.edge),
    finish() {
      student.close();
      return Promise.resolve({ pictures: seen, connections });
    },
  };
}

/** With hls.js's default settings, over HTTP/2. Its main playlist comes with the page. */
export async function hlsInChromium(media: string, folder: string): Promise<Subject> {
  const script = createRequire(import.meta.url).resolve("hls.js/dist/hls.min.js");
  await copyFile(script, join(folder, "hls.js"));
  await writeFile(join(folder, "index.html"), `<script src="hls.js"></script><video width="880">`);
  const temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
  await writeFile(
    join(folder, "nginx.conf"),
    `daemon off; master_process off; pid nginx.pid; events {}
    http {
      access_log off; gzip on; gzip_types application/vnd.apple.mpegurl;
      types { text/html html; text/javascript js; application/vnd.apple.mpegurl m3u8; }
      ${temporary.map((kind) => `${kind}_temp_path ${folder};`).join(" ")}
      server {
        listen 127.0.0.1:${NGINX_PORT} ssl http2; ssl_protocols TLSv1.3;
        ssl_certificate ${media}/certificate.pem; ssl_certificate_key ${media}/key.pem;
        root ${folder}; location /hls/ { root ${media}; }
      }
    }`,
  );
  const nginx = spawn("nginx", ["-p", folder, "-c", "nginx.conf", "-e", "stderr"]);
  process.on("exit", () => nginx.kill());
  while (!(await readFile(join(folder, "nginx.pid")).catch(() => ""))) await sleep(50);
  const page = await openPage(`https://127.0.0.1:${NGINX_PORT}/`);
  await page.evaluate(async () => {
    const Player = (window as unknown as { Hls: typeof Hls }).Hls;
    const parts = { hls: new Player({ autoStartLoad: false }), pictures: [] };
    Object.assign(window, parts, { video: document.querySelector("video") });
    const note: VideoFrameRequestCallback = (_now, { mediaTime, width }) => {
      const kbit_s =
        (hls.levels.find((level) => level.width === width)?.averageBitrate ?? 0) / 1000;
      pictures.push({ at: performance.now(), frame: Math.round(mediaTime * 25), kbit_s });
      video.requestVideoFrameCallback(note);
    };
    video.requestVideoFrameCallback(note);
    hls.attachMedia(video);
    hls.loadSource("hls/main.m3u8");
    await new Promise((resolve) => hls.on(Player.Events.MANIFEST_PARSED, resolve));
  });
  return {
    ...inPage(page),
    edge: () => Promise.resolve(undefined),
    start: (frame) =>
      page.evaluate((time) => {
        const at = performance.now();
        hls.startLoad(time);
        void video.play();
        return at;
      }, frame / 25),
    seek: (frame) =>
      page.evaluate((time) => {
        video.currentTime = time;
        return performance.now();
      }, frame / 25),
  };
}
