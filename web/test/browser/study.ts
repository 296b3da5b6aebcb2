// What the tests of the transcript, the settings and the course's page share.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import axe from "axe-core";
import type { Frame, Page } from "playwright-core";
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

export async function assertAccessible(view: Page | Frame, selector = "html"): Promise<void> {
  await view.evaluate(`${axe.source}; 0`);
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
