// Students' pages while their zone is lost, with the only director. The tests run in order.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Browser } from "playwright-core";
import { Cluster } from "./cluster.js";
import { launchBrowser, PATIENCE_MS, Viewer } from "./viewer.js";

const START = 1500;
const HOME = ["director-1", "edge-1", "edge-4", "stream-1", "store-1", "store-4"];

let cluster: Cluster;
let browser: Browser;

/** Deals each role's nodes over three zones, and lists this machine's students for the first. */
function inThreeZones(settings: string): string {
  const dealt = settings.replace(
    /^\[nodes\.\w+-(\d+)\]$/gm,
    (table, number: string) => `${table}\nzone = "zone-${((Number(number) - 1) % 3) + 1}"`,
  );
  return `${dealt}\n[zones.zone-1]\nnetworks = ["127.0.0.0/8"]\n[zones.zone-2]\n[zones.zone-3]\n`;
}

before(async () => {
  cluster = await Cluster.startEdited(inThreeZones, 4);
  browser = await launchBrowser();
});

after(async () => {
  await browser?.close();
  await cluster?.stop();
});

async function open(student: string, start = "", server = cluster.origin): Promise<Viewer> {
  const token = await cluster.convoy("token", student);
  return Viewer.openEmbedded(browser, server, `lecture="3" ${start} token="${token}"`);
}

async function isAtHome(viewer: Viewer): Promise<boolean> {
  const { edge } = await viewer.diagnostics();
  return edge !== undefined && HOME.includes(await cluster.nameOf(edge));
}

async function signalHome(signal: NodeJS.Signals): Promise<void> {
  await Promise.all(HOME.map((node) => cluster.kill(node, signal)));
}

/** A student goes home at their own next request, once the zone serves. */
async function seekUntilAtHome(viewer: Viewer): Promise<void> {
  for (const deadline = Date.now() + PATIENCE_MS; !(await isAtHome(viewer)); await sleep(500)) {
    assert(Date.now() < deadline, "the student has not come home");
    await viewer.page.evaluate(() => (player.currentTime = (player.currentTime + 607) % 3000));
  }
  await viewer.watch(10);
}

for (const signal of ["SIGSTOP", "SIGKILL"] as const) {
  test(`after ${signal} to their zone students miss no frame, start, and are saved`, async (t) => {
    const start = `start="${START / 25}"`;
    const [viewer, newcomer] = [await open(`ana-${signal}`, start), await open("ben", start)];
    await viewer.play();
    await seekUntilAtHome(viewer);
    const runs = await viewer.runStarts(false);
    const seen = await viewer.page.evaluate(() => painted.length);

    await signalHome(signal);
    await newcomer.play();
    await viewer.outlastBuffer();
    t.diagnostic(`the picture stood still for ${await viewer.longestWait(seen)} ms`);
    assert.deepEqual(await viewer.runStarts(false), runs);
    assert.deepEqual(await newcomer.runStarts(false), [START]);

    const place = await viewer.pauseAndSave();
    const nextPage = await open(`ana-${signal}`, "", `http://${(await viewer.diagnostics()).edge}`);
    await nextPage.play();
    assert.deepEqual(await nextPage.runStarts(false), [Math.round(place * 25)]);

    if (signal === "SIGSTOP") {
      await signalHome("SIGCONT");
      await seekUntilAtHome(newcomer);
    }
    for (const each of [viewer, newcomer, nextPage]) await each.close();
  });
}
