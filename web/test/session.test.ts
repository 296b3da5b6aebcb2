// What needs HTTP, a token, or more than one viewing.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Session } from "../player/session.js";
import { routeTo } from "./support/network.js";
import { Page } from "./support/page.js";

async function assertPlaysWithin(page: Page, session: Session, limit: number): Promise<void> {
  await page.run(limit);
  assert(session.viewing?.playhead.moving, `it is not playing after ${limit} ms`);
}

for (const [state, limit] of [
  ["dead", 1000],
  ["frozen", 3000],
] as const) {
  test(`a token that has run out is replaced when the edge is ${state}`, async (t) => {
    const page = new Page(t);
    const session = await page.watch(1000);
    page.validToken = "second";
    page.credentials.refreshToken = () => Promise.resolve("second");
    page.a.state = state;
    await assertPlaysWithin(page, session, limit);
    assert.deepEqual([page.plays.at(-1)?.edge, page.plays.at(-1)?.reason], ["b", "recover"]);
    assert(!page.troubles.some(({ kind }) => kind === "expired"));
  });
}

test("a token in its last minute is replaced before any failover needs it", async (t) => {
  const page = new Page(t);
  const claims = btoa(JSON.stringify({ exp: Date.now() / 1000 + 30 }));
  page.validToken = page.credentials.token = `header.${claims}.signature`;
  page.credentials.refreshToken = () => Promise.resolve((page.validToken = "second"));
  const session = await page.watch(1000);
  assert.equal(page.credentials.token, "second");
  page.a.state = "frozen";
  await assertPlaysWithin(page, session, 1500);
});

test("with no new token, a failover backs off, says why, and ends when the page sets one", async (t) => {
  const page = new Page(t);
  const session = await page.watch(1000);
  page.validToken = "second";
  page.a.state = "dead";
  await page.run(30_000);
  const { position } = session;
  page.sent.length = page.fetched.length = 0;
  await page.run(30_000);
  assert(page.sent.length < 40 && page.fetched.length < 40);
  assert(page.troubles.some(({ kind }) => kind === "expired"));
  page.credentials.token = "second";
  await assertPlaysWithin(page, session, 5000);
  assert.equal(page.plays.at(-1)?.frame, position);
});

test("a `refreshToken` that never answers is asked again", async (t) => {
  const page = new Page(t);
  const session = await page.watch(1000);
  page.validToken = "second";
  const answers = [new Promise<string>(() => {}), Promise.resolve("second")];
  page.credentials.refreshToken = () => answers.shift()!;
  page.a.state = "dead";
  await assertPlaysWithin(page, session, 25_000);
});

test("a route whose edges are all draining is fetched anew", async (t) => {
  const page = new Page(t);
  const session = await page.open(1000);
  page.a.refusal = page.b.refusal = "edge_full";
  page.route = routeTo("c");
  session.play();
  await assertPlaysWithin(page, session, 1500);
});

test("an edge that has no map yet does not draw the player to itself", async (t) => {
  const page = new Page(t);
  const session = await page.open(1000);
  page.a.refusal = page.b.refusal = "edge_full";
  [page.route, page.mapless] = [routeTo("c"), true];
  session.play();
  await page.run(3000);
  assert(!page.dialled.some(({ edge }) => edge === "c"));
});

test("a start that is being refused keeps its route fresh", async (t) => {
  const page = new Page(t);
  page.route = routeTo("a");
  const session = await page.open(1000);
  page.a.refusal = "no_quorum";
  session.play();
  await page.run(1000);
  page.route = routeTo("a", "b");
  await page.run(10_000);
  page.a.state = "frozen";
  await assertPlaysWithin(page, session, 8000);
  assert(!page.troubles.some((trouble) => "reason" in trouble && trouble.reason === "unreachable"));
});

test("a refused start leaves the position alone, and the next still continues from it", async (t) => {
  const page = new Page(t);
  page.store.saveElsewhere(9000);
  // The page loads without its hint of the position.
  page.a.saveFailure = "no_quorum";
  const session = await page.open();
  page.a.saveFailure = undefined;
  page.a.refusal = "forbidden";
  session.play();
  await page.run(1000);
  session.savePlace();
  await page.run(1000);
  assert.equal(page.stored, 9000);
  page.a.refusal = undefined;
  session.play();
  await page.run(1000);
  assert.equal(page.stored, 9001);
});

test("a skip while a start is refused keeps a place that the screen never stood at", async (t) => {
  const page = new Page(t);
  const session = await page.open();
  page.store.saveElsewhere(60_000);
  page.a.refusal = page.b.refusal = "edge_full";
  session.play();
  await page.run(2000);
  session.skipTo(session.position + 125);
  page.a.refusal = page.b.refusal = undefined;
  await assertPlaysWithin(page, session, 10_000);
  assert.deepEqual(page.store.frames.slice(1), [60_000]);
});

test("continuing twice counts no offset twice, and a look with no frame changes nothing", async (t) => {
  const page = new Page(t);
  page.store.saveElsewhere(9000);
  for (const duration of [2000, 60, 2000]) {
    const before = page.stored!;
    const session = await page.open();
    session.play();
    await page.run(duration);
    session.close();
    await page.run(1000);
    const watched = Math.max(duration - 150, 0) / 40;
    assert(Math.abs(page.stored! - before - watched) < 1, `from ${before} to ${page.stored}`);
  }
  assert.deepEqual(page.openConnections, []);
});

test("a lecture that is reopened before its last save is settled continues from that", async (t) => {
  const page = new Page(t);
  const first = await page.watch(1000);
  const { position } = first;
  const { id } = first.viewing!;
  page.a.saveFailure = "no_quorum";
  first.close();
  await page.run(100);
  const second = await page.open();
  assert.equal(second.position, position);
  page.a.saveFailure = undefined;
  second.play();
  await page.run(6000);
  assert.deepEqual([page.plays.at(-1)?.frame, page.plays.at(-1)?.device], [position, id]);
  assert(page.stored! > position + 100);
  assert.equal(page.openConnections.length, 1);
});

test("a reloaded page is a new device, as two tabs must never be one", async (t) => {
  const page = new Page(t);
  await page.watch(1000);
  page.reload();
  await page.watch();
  const starts = page.plays.filter(({ reason }) => reason === "start");
  assert.deepEqual(
    starts.map(({ device }) => device),
    [undefined, undefined],
  );
});

test("dials count as taking turns when the edges are behind one proxy", async (t) => {
  const page = new Page(t);
  page.route = routeTo("site/edges/a", "site/edges/b");
  assert((await page.open()).dialsInTurn);
});

for (const [whose, edgeClockLead, life, token] of [
  ["the device's", 300_000, 330, "second"],
  ["an edge's", -300_000, 30, "second"],
  ["the device's", 300_000, 400, undefined],
] as const) {
  const outcome = token ? "replaced in its last minute" : "kept before its last minute";
  test(`a token is ${outcome} though ${whose} clock is slow`, async (t) => {
    const page = new Page(t);
    page.edgeClockLead = edgeClockLead;
    const first = `header.${btoa(JSON.stringify({ exp: Date.now() / 1000 + life }))}.signature`;
    page.validToken = page.credentials.token = first;
    page.credentials.refreshToken = () => Promise.resolve((page.validToken = "second"));
    await page.watch(1000);
    assert.equal(page.credentials.token, token ?? first);
  });
}

test("the page's next lecture does not wait for a frozen edge that the last one went round", async (t) => {
  const page = new Page(t);
  await page.open();
  page.a.state = "frozen";
  await page.open();
  const began = page.now();
  await page.open();
  assert(page.now() - began <= 50);
});

test("nor is the first one late", async (t) => {
  const page = new Page(t);
  await page.open();
  page.a.state = "frozen";
  const began = page.now();
  await page.open();
  assert(page.now() - began <= 150);
});

test("an edge that is known to be slow gets no rival", async (t) => {
  const page = new Page(t);
  page.httpDelay = 300;
  for (let lectures = 0; lectures < 3; lectures++) await page.open();
  assert(page.fetched.every(({ edge }) => edge === "a"));
});

test("a change of speed at a frozen edge takes little longer than a seek", async (t) => {
  const page = new Page(t);
  const session = await page.watch(1000);
  page.a.state = "frozen";
  page.b.handshakeDelay = 200;
  void session.setSpeed(150);
  await assertPlaysWithin(page, session, 500);
  assert(!session.viewing!.jumping && session.speed === 150);
});

test("a change of speed whose route is slow is still refused in time", async (t) => {
  const page = new Page(t);
  const session = await page.watch(1000);
  page.httpDelay = 1000;
  page.a.refusal = "edge_full";
  page.b.state = "frozen";
  void session.setSpeed(150);
  await page.run(500);
  assert.equal(page.troubles.length, 1);
});
