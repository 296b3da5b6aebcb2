// Times seeks to the last frame before a key frame, from the action to the painted picture, with
// and without Chromium's emulation of a 10 Mbit/s link that has 40 ms of latency.
//
// From web/, after `npm ci`, with `convoy up` running and 60 s lectures ingested:
//   esbuild ../experiments/key-frames/seek.ts --outfile=dist/seek.js
//   node dist/seek.js CATALOGUE_LINK LECTURE...

import { execFileSync } from "node:child_process";
import { chromium } from "playwright-core";

async function timeSeeks(): Promise<number[]> {
  const player = document.querySelector("convoy-player")!;
  const waits = [];
  // Each lies outside the buffer, and just before a key frame at intervals of 25, 50 and 100.
  for (const frame of [299, 1099, 499, 1299, 699, 99, 899, 399, 1199, 599, 1399, 799]) {
    const start = performance.now();
    player.currentTime = frame / 25;
    await new Promise<void>((resolve) => {
      player.addEventListener("frame", (event) => {
        if ((event as CustomEvent<number>).detail === frame) resolve();
      });
    });
    waits.push(performance.now() - start);
    await new Promise((resolve) => setTimeout(resolve, 300));
  }
  return waits.sort((a, b) => a - b);
}

const [link = "", ...lectures] = process.argv.slice(2);
const browser = await chromium.launch({
  executablePath: execFileSync("which", ["chromium"]).toString().trim(),
});
for (const lecture of lectures) {
  for (const [latency, downloadThroughput] of [
    [0, -1],
    [40, 1_250_000],
  ] as const) {
    const page = await browser.newPage();
    const devtools = await page.context().newCDPSession(page);
    await devtools.send("Network.enable");
    const conditions = { offline: false, latency, downloadThroughput, uploadThroughput: -1 };
    await devtools.send("Network.emulateNetworkConditions", conditions);
    await page.goto(link.replace("#", `?lecture=${lecture}&t=0#`));
    await page.locator("#start").click();
    await page.waitForTimeout(500);
    const waits = await page.evaluate(timeSeeks);
    const [median, most] = [waits[6], waits[11]].map((wait) => wait?.toFixed(0));
    console.log(
      `${lecture}, ${latency ? "10 Mbit/s" : "loopback"}: median ${median}, most ${most} ms`,
    );
    await page.close();
  }
}
await browser.close();
