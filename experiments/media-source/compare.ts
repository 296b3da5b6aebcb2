// Feeds one clip to Media Source Extensions and to WebCodecs as a Convoy stream arrives: a lead-in
// at once, then one frame every 40 ms and never a burst. Times the picture in Chromium.
//
// From web/, after `npm ci`:
//   esbuild ../experiments/media-source/compare.ts --outfile=dist/compare.js && node dist/compare.js

import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { chromium } from "playwright-core";

/** Milliseconds from the wanted frame's arrival, and the number of the frame then shown. */
type Shown = [number, number][];

const FIRST = 12;
const FRAMES = 300;

function makeClips(folder: string): void {
  const source = "-v error -f lavfi -i testsrc2=s=1280x720:r=25:d=14 -f lavfi -i sine=r=48000:d=14";
  const picture = "-c:v libx264 -preset veryfast -x264-params keyint=25:bframes=0:aud=1 -b:v 1200k";
  const fragments = "-movflags empty_moov+default_base_moof -frag_duration 40000";
  const outputs = `${picture} -c:a libopus -frame_duration 40 ${fragments} a.mp4 ${picture} a.h264`;
  execFileSync("ffmpeg", `${source} ${outputs}`.split(" "), { cwd: folder });
}

async function tryMediaSource([first, frames, live]: [number, number, boolean]): Promise<Shown> {
  const bytes = await (await fetch("a.mp4")).arrayBuffer();
  const view = new DataView(bytes);
  const cuts = [0];
  for (let at = 0; at < bytes.byteLength; at += view.getUint32(at)) {
    if (view.getUint32(at + 4) === 0x6d6f6f66) cuts.push(at); // "moof"
  }
  const video = document.body.appendChild(document.createElement("video"));
  const source = new MediaSource();
  video.src = URL.createObjectURL(source);
  await new Promise((resolve) => (source.onsourceopen = resolve));
  // An endless duration asks Chromium for its low-delay mode.
  source.duration = live ? Infinity : 14;
  const buffer = source.addSourceBuffer('video/mp4; codecs="avc1.64001f,opus"');
  const append = (from: number, to: number): Promise<unknown> => {
    buffer.appendBuffer(bytes.slice(cuts[from], cuts[to]));
    return new Promise((resolve) => (buffer.onupdateend = resolve));
  };
  await append(0, 1);
  const shown: Shown = [];
  const start = performance.now();
  const watch = (_: number, { mediaTime }: { mediaTime: number }): void => {
    // The key frame flashes up before the seek. A real player could cover that.
    const frame = Math.round(mediaTime * 25);
    if (frame >= first) shown.push([performance.now() - start, frame]);
    video.requestVideoFrameCallback(watch);
  };
  video.requestVideoFrameCallback(watch);
  await append(1, first + 2);
  video.currentTime = first / 25 + 0.01;
  void video.play();
  for (let frame = first + 1; frame < frames - 2; frame++) {
    await new Promise((go) => setTimeout(go, start + (frame - first) * 40 - performance.now()));
    await append(frame + 1, frame + 2);
  }
  return shown;
}

/** With `fed`, the canvas feeds a <video>, and the times are that one's. */
async function tryWebCodecs([first, frames, fed]: [number, number, boolean]): Promise<Shown> {
  const bytes = new Uint8Array(await (await fetch("a.h264")).arrayBuffer());
  const cuts: number[] = [];
  for (let at = 0; at < bytes.length; at++) {
    if (!bytes[at] && !bytes[at + 1] && bytes[at + 2] === 1 && bytes[at + 3] === 9) cuts.push(at);
  }
  const element = Object.assign(document.createElement("canvas"), { width: 1280, height: 720 });
  const canvas = document.body.appendChild(element).getContext("2d", { alpha: false });
  const shown: Shown = [];
  let drawn = -1;
  if (fed) {
    const video = document.body.appendChild(document.createElement("video"));
    element.style.position = "absolute";
    video.srcObject = element.captureStream();
    const watch = (): void => {
      if (drawn >= first) shown.push([performance.now() - start, drawn]);
      video.requestVideoFrameCallback(watch);
    };
    video.requestVideoFrameCallback(watch);
    void video.play();
  }
  const start = performance.now();
  const decoder = new VideoDecoder({
    output: (picture) => {
      const frame = picture.timestamp;
      if (frame >= first) {
        canvas?.drawImage(picture, 0, 0);
        drawn = frame;
        if (!fed) shown.push([performance.now() - start, frame]);
      }
      picture.close();
    },
    error: console.error,
  });
  decoder.configure({ codec: "avc1.64001f", optimizeForLatency: true });
  for (let frame = 0; frame < frames - 2; frame++) {
    const wait = start + (frame - first) * 40 - performance.now();
    if (frame > first) await new Promise((go) => setTimeout(go, wait));
    const data = bytes.subarray(cuts[frame], cuts[frame + 1]);
    decoder.decode(
      new EncodedVideoChunk({ type: frame % 25 ? "delta" : "key", timestamp: frame, data }),
    );
  }
  return shown;
}

function summary(shown: Shown): string {
  const [start, first] = shown[0] ?? [NaN, NaN];
  const [end, last] = shown.find(([time]) => time >= start + 10_000) ?? [NaN, NaN];
  const skipped = (shown.at(-1)?.[1] ?? NaN) - first + 1 - shown.length;
  return (
    `frame ${first} at ${start.toFixed(0)} ms, the next at ${shown[1]?.[0].toFixed(0)} ms, ` +
    `first 10 s at ${(((last - first) * 4000) / (end - start)).toFixed(1)}%, ${skipped} skipped`
  );
}

const folder = mkdtempSync(`${tmpdir()}/convoy-compare-`);
makeClips(folder);
const server = createServer((request, response) => {
  response.end(request.url?.startsWith("/a.") ? readFileSync(folder + request.url) : "<html>");
});
await new Promise<void>((resolve) => server.listen(0, "127.0.0.1", resolve));
const browser = await chromium.launch({
  executablePath: execFileSync("which", ["chromium"]).toString().trim(),
  args: ["--autoplay-policy=no-user-gesture-required"],
});
const ways = [
  ["MSE", tryMediaSource, false],
  ["MSE, low delay", tryMediaSource, true],
  ["WebCodecs", tryWebCodecs, false],
  ["WebCodecs into a video", tryWebCodecs, true],
] as const;
const system = await browser.newBrowserCDPSession();
const used = async (): Promise<Map<number, number>> => {
  const { processInfo } = await system.send("SystemInfo.getProcessInfo");
  return new Map(processInfo.map(({ id, cpuTime }) => [id, cpuTime]));
};
for (const [name, play, live] of [...ways, ...ways, ...ways]) {
  const page = await browser.newPage();
  await page.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}/`);
  const before = await used();
  const shown = await page.evaluate(play, [FIRST, FRAMES, live]);
  const seconds = [...(await used())].reduce((sum, [id, s]) => sum + s - (before.get(id) ?? 0), 0);
  console.log(`${name}: ${summary(shown)}, ${seconds.toFixed(1)} s of processor time`);
  await page.close();
}
await browser.close();
server.close();
rmSync(folder, { recursive: true });
