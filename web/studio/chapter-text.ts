// Chapters as a teacher types them: a time and a title on each line.

import { FRAMES_PER_SECOND } from "../player/core/protocol.js";
import { formatTime, parseTime } from "../player/ui/time.js";
import { type Chapter, Refusal } from "./client.js";
import { readTitle } from "./title-text.js";

/** Unlike a rounded time, it reads back as the same frame. */
export function exactTime(frame: number): string {
  return formatTime(frame) + String((frame % FRAMES_PER_SECOND) / FRAMES_PER_SECOND).slice(1);
}

export function readTime(text: string): number {
  const frame = parseTime(text.trim().replace(",", "."));
  // "45.30" may mean minutes and seconds.
  if (frame === undefined || /^\s*\d+[.,]\d\d\s*$/.test(text)) throw new Refusal("bad_time", text);
  return frame;
}

export function writeChapters(chapters: Chapter[]): string {
  return chapters.map(({ frame, title }) => `${exactTime(frame)} ${title}`).join("\n");
}

export function readChapters(text: string): Chapter[] {
  const chapters = [...text.matchAll(/^\s*(\S+)(.*)$/gm)].map(([, time, title]) => ({
    frame: readTime(time!),
    title: readTitle(title!),
  }));
  const frames = chapters.map(({ frame }) => frame).sort((one, other) => one - other);
  const twin = frames.find((frame, at) => frame === frames[at + 1]);
  if (twin !== undefined) throw new Refusal("twin_chapters", exactTime(twin));
  return chapters;
}
