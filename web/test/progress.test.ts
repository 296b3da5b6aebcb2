// What a course's page says of a student's lectures.

import assert from "node:assert/strict";
import { test } from "node:test";
import { type Api, HttpError, type Lecture } from "../player/api.js";
import { Page, speakEnglish } from "./support/page.js";

speakEnglish();
const { Progress } = await import("../catalogue/progress.js");

const LECTURES = [1, 2, 3].map((id) => ({ id, frames: 9000 }) as Lecture);

function answering(json: () => object): Api {
  return { json: () => Promise.resolve().then(json) } as unknown as Api;
}

test("a class that comes at once gets its progress in turn, and hears of no failure", async (t) => {
  const page = new Page(t);
  let spentUntil = page.now();
  // As an edge: a thousand lectures a second, in pages of 48.
  const api = answering(() => {
    if (spentUntil > page.now() + 250) throw new HttpError(429);
    spentUntil = Math.max(spentUntil, page.now()) + 48;
    return { places: { 1: { frame: 500, time: 1 } } };
  });
  const students = Array.from({ length: 30 }, () => new Progress(api));
  for (const progress of students) void progress.learn(LECTURES);
  await page.run(4000);
  for (const progress of students)
    assert.deepEqual([progress.frameIn(LECTURES[0]!), progress.failedFor(LECTURES)], [500, false]);
});

test("one whose turn never comes is told so", async (t) => {
  const page = new Page(t);
  const progress = new Progress(
    answering(() => {
      throw new HttpError(429);
    }),
  );
  void progress.learn(LECTURES);
  await page.run(20_000);
  assert(progress.failedFor(LECTURES));
});

test("a routine refresh that finds the edge busy asks once, and keeps quiet", async (t) => {
  const page = new Page(t);
  let asked = 0;
  const progress = new Progress(
    answering(() => {
      if (++asked > 1) throw new HttpError(429);
      return { places: { 1: { frame: 500, time: 1 }, 2: null, 3: null } };
    }),
  );
  await progress.learn(LECTURES);
  progress.recheck(LECTURES);
  for (let calls = 0; calls < 2; calls++) void progress.learn(LECTURES);
  await page.run(20_000);
  assert.deepEqual([asked, progress.frameIn(LECTURES[0]!)], [2, 500]);
  assert(!progress.failedFor(LECTURES));
  // One who comes back to the page still waits for her turn.
  progress.doubt();
  void progress.learn(LECTURES);
  await page.run(20_000);
  assert(asked > 4 && progress.failedFor(LECTURES));
});

test("looks at other lectures do not push out the one to continue", async () => {
  const look = { frame: 500, time: 9, glance: true };
  const places = { 1: look, 2: { frame: 2000, time: 1 }, 3: { ...look, time: 10 } };
  const progress = new Progress(answering(() => ({ places })));
  await progress.learn(LECTURES);
  assert.deepEqual(
    progress.unfinished(LECTURES).map(({ id }) => id),
    [2, 3, 1],
  );
});
