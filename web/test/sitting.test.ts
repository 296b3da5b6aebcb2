// Both ways of playing save by the same rules, and whatever plays is saved by the way that works.

import assert from "node:assert/strict";
import { describe, test, type TestContext } from "node:test";
import type { Session } from "../player/session.js";
import { Page } from "./support/page.js";
import { fallToHls, type OnHls } from "./support/video.js";

/** The student has left off at frame 3000. */
function returning(context: TestContext): Page {
  const page = new Page(context);
  page.store.saveElsewhere(3000);
  return page;
}

async function openHls(page: Page, frame?: number): Promise<OnHls> {
  return fallToHls(page, await page.open(frame));
}

/** With the browser's own button. Returns the place of the pause that follows. */
async function playAndPause(page: Page, { video, plain }: OnHls): Promise<number> {
  void video.play();
  await page.run(2000);
  video.pause();
  await page.run(1000);
  return plain.position;
}

describe("on HLS", () => {
  test("a play replaces the place from which it continues, and all of it counts", async (t) => {
    const page = returning(t);
    const place = await playAndPause(page, await openHls(page));
    assert.deepEqual([page.store.frames, page.store.played.size], [[place], place - 3000]);
  });

  for (const [how, move] of Object.entries({
    "the browser's bar": ({ video }: OnHls): void => void (video.currentTime = 5),
    "the page": ({ plain }: OnHls) => plain.seek(125),
  })) {
    test(`a look to which ${how} has moved before Play keeps the place`, async (t) => {
      const page = returning(t);
      const hls = await openHls(page);
      move(hls);
      await page.run(500);
      const look = await playAndPause(page, hls);
      assert(look < 200);
      assert.deepEqual(page.store.frames, [look, 3000]);
    });
  }

  test("Play continues from where the student has got to since the page opened", async (t) => {
    const page = returning(t);
    const hls = await openHls(page);
    page.store.saveElsewhere(9000);
    const place = await playAndPause(page, hls);
    assert.deepEqual([page.store.frames, page.store.played.size], [[place], place - 9000]);
  });

  test("a page that comes into view shows that place", async (t) => {
    const page = returning(t);
    const { plain } = await openHls(page);
    page.store.saveElsewhere(9000);
    plain.checkPlaces();
    await page.run(500);
    assert.deepEqual([plain.position, plain.ownPlace, plain.offers], [9000, undefined, []]);
  });

  test("Play waits for a store that cannot say where that is", async (t) => {
    const page = returning(t);
    const { video, plain, said } = await openHls(page);
    page.store.saveElsewhere(9000);
    page.a.saveFailure = "no_quorum";
    void video.play();
    await page.run(5000);
    assert.deepEqual([said[0], video.paused, page.posts], ["unknown", true, []]);
    page.a.saveFailure = undefined;
    await page.run(8000);
    assert(plain.position > 9000 && !video.paused);
    assert.equal(page.store.frames.length, 1);
  });

  test("the first save has a stamp, and names its recording", async (t) => {
    const page = returning(t);
    page.lecture = { ...page.lecture, untrimmed_recording: 77 };
    await playAndPause(page, await openHls(page, 500));
    const { stamp = 0, stamp_ms = 0, untrimmed_recording, at } = page.posts[0]!;
    assert(at - (stamp + stamp_ms) < 50);
    assert.equal(untrimmed_recording, 77);
  });

  test("a save that is refused for its token gets a new one", async (t) => {
    const page = returning(t);
    const hls = await openHls(page);
    page.credentials.refreshToken = () => Promise.resolve("second");
    await playAndPause(page, hls);
    page.validToken = "second";
    const place = await playAndPause(page, hls);
    assert.equal(page.stored, place);
  });

  for (const heldFor of [0, 3000]) {
    test(`the bar is no press after an erasure, if it is held for ${heldFor} ms`, async (t) => {
      const page = returning(t);
      const hls = await openHls(page);
      const { video } = hls;
      void video.play();
      await page.run(2000);
      page.store.erase();
      await page.run(6000);
      video.pause();
      video.active = heldFor > 0;
      await page.run(heldFor);
      video.currentTime = 500;
      video.active = false;
      await page.run(100);
      await playAndPause(page, hls);
      assert.deepEqual(page.store.frames, []);
      const place = await playAndPause(page, hls);
      assert.deepEqual(page.store.frames, [place]);
    });
  }

  test("what plays after the bar is let go is not dated as a pause", async (t) => {
    const page = returning(t);
    const { video } = await openHls(page, 500);
    page.a.saveFailure = page.b.saveFailure = "no_quorum";
    void video.play();
    await page.run(2000);
    video.pause();
    video.currentTime = 500;
    await page.run(100);
    void video.play();
    await page.run(12_000);
    assert.equal(page.posts.at(-1)!.paused_ms, undefined);
  });

  test("a lecture that is reopened before its last save is settled continues from that", async (t) => {
    const page = returning(t);
    const { video, plain, close } = await openHls(page);
    void video.play();
    await page.run(3000);
    page.a.saveFailure = page.b.saveFailure = "no_quorum";
    const { position } = plain;
    close();
    assert.equal((await page.open()).position, position);
    page.a.saveFailure = page.b.saveFailure = undefined;
    await page.run(5000);
    assert.deepEqual(page.store.frames, [position]);
  });

  for (const state of ["dead", "frozen"] as const) {
    test(`it goes on from another edge within 3 s if its own is ${state}`, async (t) => {
      const page = returning(t);
      const { video, plain } = await openHls(page);
      video.buffered = false;
      void video.play();
      await page.run(2000);
      page.a.state = state;
      const { position } = plain;
      await page.run(3000);
      assert(plain.position > position && plain.position < position + 75);
    });
  }

  test("it says so if no edge is in reach", async (t) => {
    const page = returning(t);
    const { video, said } = await openHls(page);
    video.buffered = false;
    void video.play();
    await page.run(2000);
    page.a.state = page.b.state = "frozen";
    await page.run(9000);
    assert.match(said[0]!, /Still trying/);
  });
});

test("after a return from HLS in a pause, a seek is saved as the same viewing's", async (t) => {
  const page = returning(t);
  const hls = await openHls(page);
  const frame = await playAndPause(page, hls);
  const earlier = hls.plain.saver;
  hls.close();
  const session = await page.open(frame, page.credentials, { earlier });
  session.seek(7000);
  await page.run(1000);
  assert.deepEqual(page.store.frames, [7000]);
  session.play();
  await page.run(6000);
  assert(page.stored! > 7000 && page.store.frames.length === 1);
});

/** Paused at the start of some 20 s of video. */
async function withFullBuffer(page: Page): Promise<Session> {
  const session = await page.watch(1000);
  await page.run(20_000);
  session.pause();
  session.seek(1100);
  await page.run(1000);
  page.store.played.clear();
  return session;
}

test("what plays from the buffer is posted while no WebSocket gets through", async (t) => {
  const page = new Page(t);
  const session = await withFullBuffer(page);
  page.refusesSockets = true;
  for (const connection of page.openConnections) connection.hangUp();
  session.play();
  await page.run(12_000);
  assert.equal(session.placeTrouble, undefined);
  session.pause();
  await page.run(500);
  assert.deepEqual(
    [page.stored, page.store.played.size],
    [session.position, session.position - 1100],
  );
  page.refusesSockets = false;
  session.play();
  await page.run(20_000);
  page.posts.length = 0;
  await page.run(10_000);
  assert.deepEqual(page.posts, []);
});

test("and after a trim, whose new cut then goes on as the same viewing", async (t) => {
  const page = new Page(t);
  const session = await withFullBuffer(page);
  page.a.refusal = page.b.refusal = "replaced";
  for (const connection of page.openConnections) connection.hangUp();
  session.play();
  await page.run(40_000);
  const { position, saver: earlier } = session;
  assert(session.viewing!.stopped && position > 1500);
  assert.deepEqual([page.store.frames, page.store.played.size], [[position], position - 1100]);
  page.a.refusal = page.b.refusal = undefined;
  session.close();
  (await page.open(position, page.credentials, { earlier })).play();
  await page.run(6000);
  assert(page.stored! > position && page.store.frames.length === 1);
});

test("unsaved play of an old recording is not told as the new one's", async (t) => {
  const page = new Page(t);
  page.lecture = { ...page.lecture, untrimmed_recording: 1 };
  const first = await page.watch(1000);
  page.a.saveFailure = page.b.saveFailure = "no_quorum";
  await page.run(8000);
  const { position } = first;
  first.close();
  page.lecture = { ...page.lecture, untrimmed_recording: 2 };
  (await page.open()).play();
  await page.run(2000);
  const { runs, untrimmed_recording } = page.saves.at(-1)!;
  assert.deepEqual([runs![0], untrimmed_recording], [position, 2]);
});

describe("a course's page", () => {
  const options = { skipsGlances: true };

  test("continues from the latest place that is no glance", async (t) => {
    const page = returning(t);
    page.store.saveElsewhere(9000, { viewing: -2, glance: true });
    const session = await page.open(undefined, page.credentials, options);
    assert.equal(session.position, 3000);
    session.play();
    await page.run(1000);
    assert.deepEqual(page.store.frames, [3001, 9000]);
    assert(!session.saver!.glancing);
  });

  test("but not from one that a trim has cut off", async (t) => {
    const page = returning(t);
    page.store.saveElsewhere(1500, { viewing: -2, glance: true });
    page.lecture = { ...page.lecture, frames: 2000 };
    assert.equal((await page.open(undefined, page.credentials, options)).position, 1500);
  });

  test("also while a glance's last save is on its way", async (t) => {
    const page = returning(t);
    const look = await page.watch(9000);
    page.a.storeDelay = 2000;
    look.close();
    page.store.places[0]!.glance = true;
    assert.equal((await page.open(undefined, page.credentials, options)).position, 3000);
  });
});
