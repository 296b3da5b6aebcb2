// What a browser, a proxy and an edge allow a page.

import assert from "node:assert/strict";
import { describe, test, type TestContext } from "node:test";
import { SILENCE_MS } from "../player/core/timing.js";
import type { Session } from "../player/session.js";
import { LECTURE, routeTo } from "./support/network.js";
import { Page } from "./support/page.js";

async function timeUntilItPlays(page: Page, session: Session): Promise<number> {
  const [from, { end }] = [page.now(), session.viewing!.buffer];
  while (session.position <= end + 3 && page.now() < from + 60_000) await page.run(25);
  return page.now() - from;
}

for (const state of ["dead", "frozen"] as const) {
  test(`behind a proxy, it goes on after a long outage in which edges seemed ${state}`, async (t) => {
    const page = new Page(t);
    page.route = routeTo("site/edges/c", "site/edges/a", "site/edges/b");
    const session = await page.watch(1000);
    page.c.state = "dead";
    page.route = routeTo("site/edges/a", "site/edges/b");
    session.explainStall();
    await page.run(4000);
    page.a.state = page.b.state = state;
    await page.run(60_000);
    page.a.state = page.b.state = "well";
    const wait = await timeUntilItPlays(page, session);
    assert(wait < 8000, `${wait} ms`);
  });

  test(`a failover is as quick after an outage in which edges seemed ${state}`, async (t) => {
    const page = new Page(t);
    const session = await page.watch(1000);
    page.a.state = page.b.state = state;
    await page.run(110_000);
    assert(
      page.throttle.delay(page.now(), 1) < 50,
      "the browser holds the outage against the page",
    );
    page.a.state = page.b.state = "well";
    await timeUntilItPlays(page, session);
    await page.run(3000);
    page.edge(session.viewing!.feed.edge!).state = "dead";
    const wait = await timeUntilItPlays(page, session);
    assert(wait < 1000, `${wait} ms`);
  });
}

test("it connects though another script's failures have made every handshake wait", async (t) => {
  const page = new Page(t);
  page.route = routeTo("site/edges/a", "site/edges/b", "site/edges/c");
  const session = await page.watch(1000);
  page.throttle.ends.push(
    ...Array.from({ length: 200 }, () => ({ at: page.now(), opened: false })),
  );
  page.a.state = page.c.state = "dead";
  const wait = await timeUntilItPlays(page, session);
  assert(wait < 20_000, `${wait} ms`);
  await page.run(15_000);
  assert.equal(page.openConnections.length, 1);
});

/** Behind a proxy, where a handshake takes three round trips and an HTTP exchange one. */
function distantPage(context: TestContext): Page {
  const page = new Page(context);
  page.route = routeTo("site/edges/a", "site/edges/b", "site/edges/c");
  page.httpDelay = 120;
  for (const edge of [page.a, page.b, page.c]) edge.handshakeDelay = 400;
  return page;
}

test("a distant start lets its first edge's handshake finish", async (t) => {
  const session = await distantPage(t).watch(1000);
  assert.equal(session.viewing!.feed.edge, "site/edges/a");
});

test("a distant seek during a failover is served in time", async (t) => {
  const page = distantPage(t);
  const session = await page.watch(1000);
  page.edge(session.viewing!.feed.edge!).state = "dead";
  await page.run(250);
  session.seek(50_000);
  await page.run(1000);
  assert(session.position > 50_000);
});

test("one edge that does not find the lecture does not end it", async (t) => {
  const page = new Page(t);
  page.route = routeTo("a", "b", "c");
  const session = await page.watch(1000);
  page.a.state = "dead";
  page.b.refusal = "not_found";
  await page.run(3000);
  assert.deepEqual([session.viewing!.feed.edge, session.paused], ["c", false]);
});

test("a change of speed counts its wait for the route towards its start", async (t) => {
  const page = new Page(t);
  page.httpDelay = 400;
  const session = await page.open(1000);
  session.play();
  await page.run(1000);
  const changed = page.now();
  void session.setSpeed(150);
  while (session.viewing!.speed !== 150 || session.viewing!.jumping) await page.run(5);
  for (const { position } = session; session.position === position;) await page.run(5);
  assertOnTime(page.now() - changed);
});

test("a token with a final newline is used without it", async (t) => {
  const page = new Page(t);
  page.credentials.token = "first\n";
  await page.watch(1000);
  assert.deepEqual(page.dialled, [{ edge: "a", token: "first" }]);
});

test("a proxy's 404 for an edge that it no longer has ends no lecture", async (t) => {
  const page = new Page(t);
  page.route = routeTo("b", "c");
  const session = await page.watch(1000);
  page.a.state = "dead";
  await Promise.all([session.setSpeed(125), page.run(1000)]);
  page.a.state = "well";
  page.retired.add(page.fetched.at(-1)!.edge);
  await Promise.all([session.setSpeed(150), page.run(2000)]);
  assert.deepEqual([session.paused, page.troubles], [false, []]);
});

test("the next lecture opens though the edge that served the page is gone", async (t) => {
  const page = new Page(t);
  (await page.watch(1000)).close();
  page.a.state = "dead";
  assert((await page.watch()).viewing!.playhead.moving);
});

test("a page of many players keeps few connections, and each can play again", async (t) => {
  const page = new Page(t);
  const sessions = [];
  for (let count = 0; count < 20; count++) sessions.push(await page.open(1000));
  for (const session of sessions) session.warmUp();
  await page.run(100);
  assert.equal(page.openConnections.length, 1);
  for (const session of [...sessions, sessions[0]!]) {
    session.play();
    await page.run(500);
    assert(session.viewing!.playhead.moving);
    session.pause();
    await page.run(100);
    assert.equal(page.stored, session.position);
  }
  for (const session of sessions) session.savePlace();
  await page.run(100);
  assert.equal(page.openConnections.length, 2);
});

/** The first edge freezes so long after the press. */
async function timeToStart(page: Page, freezeAfter: number): Promise<number> {
  const session = await page.open(1000);
  const pressed = page.now();
  session.play();
  await page.run(freezeAfter);
  page.a.state = "frozen";
  while (!session.viewing!.place.shownAny) await page.run(5);
  return page.now() - pressed;
}

function assertOnTime(wait: number): void {
  assert(wait <= 500, `the start took ${wait} ms`);
}

test("an edge that freezes just after it has admitted does not make the start late", async (t) => {
  const page = new Page(t);
  assertOnTime(await timeToStart(page, 15));
  assert.equal(page.heard.filter(({ type }) => type === "admitted").length, 2);
});

test("nor does a frozen edge whose rival has a slow handshake", async (t) => {
  const page = new Page(t);
  page.b.handshakeDelay = 160;
  assertOnTime(await timeToStart(page, 0));
});

test("nor does it behind a proxy, where the rival must wait for its turn", async (t) => {
  const page = new Page(t);
  page.route = routeTo("site/edges/a", "site/edges/b");
  page.b.handshakeDelay = 160;
  assertOnTime(await timeToStart(page, 0));
});

function pageOfARecording(context: TestContext): Page {
  const page = new Page(context);
  const size = { codec: "", width: 640, height: 360, mean_kbit_s: 250, peak_kbit_s: 400 };
  page.lecture = { ...LECTURE, renditions: [{ id: 0, ...size }] };
  return page;
}

/** The browser's record of a poster that took so long. */
function download(context: TestContext, responseEnd: number): void {
  const poster = { name: "http://a/v1/poster", transferSize: 40_000, requestStart: 0, responseEnd };
  context.mock.method(performance, "getEntriesByType", () => [poster]);
}

test("nor does one that freezes before a recording's first frame, on a link known to be fast", async (t) => {
  download(t, 30);
  assertOnTime(await timeToStart(pageOfARecording(t), 15));
});

test("on a link known to be slow, that frame gets its time", async (t) => {
  download(t, 1000);
  assert((await timeToStart(pageOfARecording(t), 15)) > SILENCE_MS);
});

describe("KnownBug", () => {
  test("a recording starts late if its edge freezes just after it has admitted", async (t) => {
    const page = pageOfARecording(t);
    const wait = await timeToStart(page, 15);
    await page.run(2000);
    assert(wait < 2 * SILENCE_MS, `the start took ${wait} ms`);
    assert.deepEqual(page.troubles, []);
    assert.equal(page.store.frames.length, 1);
    assert.throws(() => assertOnTime(wait), /the start took/);
  });
});

describe("after a page load that took 500 ms", () => {
  async function loadSlowly(page: Page): Promise<Session> {
    const { httpDelay } = page;
    page.httpDelay = 490;
    const session = await page.open(1000);
    page.httpDelay = httpDelay;
    return session;
  }

  for (const waits of [true, false]) {
    test(`a play ${waits ? "on the waiting" : "on a new"} connection gives the edge its time`, async (t) => {
      const page = new Page(t);
      const session = await loadSlowly(page);
      if (waits) session.warmUp();
      await page.run(2000);
      session.play();
      await page.run(1000);
      assert.equal(page.plays[0]!.within_ms, undefined);
    });
  }

  test("a distant student's play and seek on an open connection do too", async (t) => {
    const page = new Page(t);
    page.a.handshakeDelay = page.b.handshakeDelay = 320;
    const session = await loadSlowly(page);
    session.warmUp();
    await page.run(2000);
    session.play();
    await page.run(2000);
    session.seek(50_000);
    await page.run(1000);
    assert(page.plays.length > 1);
    for (const { within_ms = 300 } of page.plays) assert(within_ms >= 270, `${within_ms} ms`);
  });
});
