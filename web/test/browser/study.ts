// What the tests of the transcript, the settings and the course's page share.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";
import axe from "axe-core";
import type { Cluster } from "./cluster.js";

/** A minute with a cue every 2 s, of which that at 0:40 names eigenvalues, and chapters at 0:00 and 0:30. */
export async function ingestAlgebra(cluster: Cluster, sound = "-c:a aac"): Promise<number> {
  const chapter = (start: number, name: string): string =>
    `[CHAPTER]\nTIMEBASE=1/1\nSTART=${start}\nEND=${start + 30}\ntitle=${name}\n`;
  const chapters = cluster.path("chapters.txt");
  await writeFile(chapters, `;FFMETADATA1\n${chapter(0, "Vectors")}${chapter(30, "Matrices")}`);
  const time = (second: number): string => `00:${String(second).padStart(2, "0")}`;
  let captions = "WEBVTT\n";
  for (let second = 0; second < 60; second += 2) {
    const text =
      second === 40 ? "Now for <i>eigenvalues</i> &lt;b&gt;" : `Line at second ${second}`;
    captions += `\n${time(second)}.000 --> ${time(second + 1)}.999\n${text}\n`;
  }
  return cluster.ingest("Algebra", 60, `-i ${chapters} -map_chapters 2 -t 60 ${sound}`, captions);
}

export async function assertAccessible(
  view: { evaluate(script: string): Promise<unknown> },
  selector = "html",
): Promise<void> {
  await view.evaluate(`void (function () {${axe.source}\n})()`);
  const found =
    await view.evaluate(`axe.run("${selector}", { preload: false }).then(({ violations }) =>
    violations.flatMap(({ id, nodes }) => nodes.map(({ html }) => id + ": " + html)))`);
  assert.deepEqual(found, []);
}

/** Runs in the page. The number that the picture over the bar shows, or another. */
export function previewedFrame(bars: number, picture = "#preview canvas"): number {
  const canvas = player.shadowRoot!.querySelector<HTMLCanvasElement>(picture)!;
  if (canvas.offsetWidth === 0) return -1;
  const { data } = canvas.getContext("2d")!.getImageData(0, 9, canvas.width, 1);
  let frame = 0;
  for (let bit = 0; bit < bars; bit++)
    frame += Number(data[4 * Math.floor(((bit + 0.5) * canvas.width) / bars)]! > 128) << bit;
  return frame;
}

/** Runs in the page. */
export function videoPlays(): boolean {
  const video = player.shadowRoot!.querySelector("video")!;
  return !video.paused && video.videoWidth > 0;
}

/** Runs in the page. The number that the browser's own player shows. */
export function plainFrame(bars: number): number {
  const video = player?.shadowRoot?.querySelector<HTMLVideoElement>("#plain");
  if (!video?.offsetWidth || video.readyState < video.HAVE_CURRENT_DATA) return -1;
  const strip = document.createElement("canvas").getContext("2d")!;
  strip.drawImage(video, 0, 0, 10 * bars, 10);
  const { data } = strip.getImageData(0, 5, 10 * bars, 1);
  let frame = 0;
  for (let bit = 0; bit < bars; bit++) frame += Number(data[40 * bit + 20]! > 128) << bit;
  return frame;
}

/** Returns once the edge that serves the pages knows of the copies. */
export async function allowDownloads(cluster: Cluster, lecture: number): Promise<void> {
  await cluster.convoy("lectures", "edit", String(lecture), "--downloads", "yes");
  const headers = { Authorization: `Bearer ${await cluster.convoy("token", "copies")}` };
  const address = `${cluster.origin}/v1/lectures/${lecture}/copies`;
  for (let tries = 0; !(await fetch(address, { headers })).ok; await sleep(100))
    assert(++tries < 600, "no edge knows of the copies");
}
