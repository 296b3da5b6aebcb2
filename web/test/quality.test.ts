// The student's choice of quality, and a trimmed lecture's start.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Lecture } from "../player/api.js";
import { asQuality, chosenRendition } from "../player/quality.js";
import { LECTURE } from "./support/network.js";
import { Page } from "./support/page.js";

const SOUND = 3;

function pageWithSound(context: TestContext): Page {
  const page = new Page(context);
  page.lecture = { ...LECTURE, sound_rendition: { id: SOUND, mean_kbit_s: 66, peak_kbit_s: 70 } };
  return page;
}

test("a change of quality is a seek, after which nothing plays from the old buffer", async (t) => {
  const page = pageWithSound(t);
  const session = await page.watch(1000);
  session.tick();
  const { position } = session;
  session.setQuality("sound");
  await page.run(1000);
  session.seek(1000);
  await page.run(1000);
  assert.deepEqual(
    page.plays.slice(-2).map(({ reason, frame, rendition }) => [reason, frame, rendition]),
    [
      ["seek", position, SOUND],
      ["seek", 1000, SOUND],
    ],
  );
});

test("one that is chosen in a pause outlasts a slow answer to the resume", async (t) => {
  const page = pageWithSound(t);
  const picture = { id: 0, width: 640, height: 360, mean_kbit_s: 100, peak_kbit_s: 100 };
  page.lecture.renditions = [picture] as Lecture["renditions"];
  const session = await page.open(1000);
  session.setQuality("sound");
  session.play();
  await page.run(8000);
  session.pause();
  session.seek(1010);
  session.setQuality("automatic");
  session.setShownWidth(640);
  await page.run(1000);
  assert(session.still, "the pause has no picture");
  page.a.state = page.b.state = "frozen";
  session.play();
  await page.run(600);
  page.a.state = page.b.state = "well";
  await page.run(5000);
  assert(session.viewing!.playhead.moving);
  assert.deepEqual([page.plays.at(-1)!.frame, page.plays.at(-1)!.rendition], [1010, 0]);
});

test("one that is chosen in a pause begins at the resume, however much is buffered", async (t) => {
  const page = pageWithSound(t);
  const session = await page.watch(1000);
  session.pause();
  session.seek(1000);
  session.setQuality("sound");
  await page.run(1000);
  session.play();
  await page.run(1000);
  const { frame, rendition } = page.plays.at(-1)!;
  assert.deepEqual([frame, rendition], [1000, SOUND]);
});

test("one that a full cluster refuses leaves the old quality playing", async (t) => {
  const page = pageWithSound(t);
  const session = await page.watch(1000);
  const { position } = session;
  page.a.refusal = page.b.refusal = "no_slot";
  session.setQuality("sound");
  await page.run(10_000);
  assert(session.position > position + 230);
  assert.deepEqual([session.quality, session.soundOnly], ["automatic", false]);
  assert.deepEqual(page.troubles, [{ kind: "refused", reason: "no_slot", retrying: false }]);
});

test("a larger one that is refused at the resume gives way to the old quality", async (t) => {
  const page = pageWithSound(t);
  const picture = { id: 0, width: 640, height: 360, mean_kbit_s: 100, peak_kbit_s: 100 };
  page.lecture.renditions = [picture] as Lecture["renditions"];
  const session = await page.open(1000);
  session.setQuality("sound");
  session.play();
  await page.run(8000);
  page.a.full = page.b.full = true;
  session.pause();
  session.setQuality("automatic");
  session.play();
  await page.run(1000);
  assert(session.viewing!.playhead.moving);
  assert.equal(session.quality, "sound");
});

test("a remembered quality takes the next lecture's closest rendition", () => {
  const renditions = [
    [270, 200],
    [360, 500],
    [360, 1100],
  ].map(([height, mean_kbit_s], id) => ({ id, width: 640, height, mean_kbit_s }));
  const closest = (stored: unknown): number | undefined =>
    chosenRendition({ renditions } as Lecture, asQuality(stored))?.id;
  assert.equal(closest({ lines: 1080, kbit_s: 2000 }), 2);
  assert.equal(closest({ lines: 480, kbit_s: 550 }), 1);
  for (const stored of ["sound", null, 7, { lines: "x" }]) assert.equal(closest(stored), undefined);
});

test("nothing before a trim is asked for", async (t) => {
  const page = new Page(t);
  page.lecture = { ...LECTURE, trim: { first: 500 } };
  const session = await page.watch(100);
  session.seek(9000);
  await page.run(1000);
  session.seek(0);
  assert.equal(session.position, 500);
  await page.run(1000);
  assert.equal(Math.min(...page.plays.map(({ frame }) => frame!)), 500);
});
