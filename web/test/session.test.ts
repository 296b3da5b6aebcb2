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

test("a refused start leaves the position alone, and the next still continues from it", async (t) => {
  const page = new Page(t);
  page.stored = 9000;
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

test("continuing twice counts no offset twice, and a look with no frame changes nothing", async (t) => {
  const page = new Page(t);
  page.stored = 9000;
  for (const duration of [2000, 60, 2000]) {
    const before: number = page.stored;
    const session = await page.open();
    session.play();
    await page.run(duration);
    session.close();
    await page.run(1000);
    const watched = Math.max(duration - 150, 0) / 40;
    assert(Math.abs(page.stored - before - watched) < 1, `from ${before} to ${page.stored}`);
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

test("a device that lost the position to another takes it back at its next play", async (t) => {
  const page = new Page(t);
  const session = await page.watch(1000);
  page.rival = 10;
  page.stored = 50_000;
  session.pause();
  await page.run(1000);
  session.savePlace();
  await page.run(10_000);
  assert.equal(page.stored, 50_000);
  const { position } = session;
  session.play();
  await page.run(1000);
  assert.equal(page.stored, position + 1);
});

for (const [choice, expected] of [
  ["the other place", 50_000],
  ["its own", 1200],
] as const) {
  test(`a play that meets another device's place asks first, and then saves ${choice}`, async (t) => {
    const page = new Page(t);
    const session = await page.watch(1000);
    session.pause();
    await page.run(1000);
    page.rival = 10;
    page.stored = 50_000;
    session.play();
    await page.run(10_000);
    assert.deepEqual([session.paused, page.stored], [true, 50_000]);
    assert.deepEqual(session.offer, { frame: 50_000, kind: "elsewhere" });
    if (choice === "the other place") session.acceptOffer();
    session.play();
    await page.run(1000);
    assert(!session.paused && Math.abs(page.stored - expected) < 25);
  });
}

/** The page is paused near frame 1200, and offers frame 2275 of another device. */
async function offerAnotherPlace(page: Page): Promise<Session> {
  const session = await page.watch(1000);
  session.pause();
  await page.run(1000);
  saveElsewhere(page, 2275);
  session.checkPlace();
  await page.run(1000);
  assert.equal(session.offer?.frame, 2275);
  return session;
}

function saveElsewhere(page: Page, position: number): void {
  page.rival = (page.rival ?? 0) + 10;
  page.stored = position;
}

for (const answer of ["acceptOffer", "declineOffer", "play"] as const) {
  test(`after an offer, \`${answer}\` is no consent to lose a place that was saved since`, async (t) => {
    const page = new Page(t);
    const session = await offerAnotherPlace(page);
    saveElsewhere(page, 6025);
    session[answer]();
    if (session.paused) session.play();
    await page.run(10_000);
    assert.deepEqual([page.stored, session.paused, session.offer?.frame], [6025, true, 6025]);
    session.play();
    await page.run(1000);
    assert(!session.paused && page.stored! < 2500);
  });
}

test("a choice to save here ends with a pause, if nothing was saved by then", async (t) => {
  const page = new Page(t);
  const session = await page.watch(1000);
  saveElsewhere(page, 2275);
  await page.run(6000);
  page.a.saveFailure = "no_quorum";
  session.saveHere();
  await page.run(1000);
  session.pause();
  saveElsewhere(page, 6025);
  page.a.saveFailure = undefined;
  session.play();
  await page.run(10_000);
  assert.deepEqual([page.stored, session.offer?.frame], [6025, 6025]);
});

test("a first play takes over the place that it continues from, without a word", async (t) => {
  const page = new Page(t);
  const session = await page.open();
  page.rival = 10;
  page.stored = 50_000;
  page.a.storeDelay = 1200;
  session.play();
  await page.run(8000);
  assert(!session.paused && !session.offer && page.stored > 50_000);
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

test("a student who chooses to save here is not asked again", async (t) => {
  const page = new Page(t);
  const session = await page.watch(1000);
  page.rival = 10;
  page.stored = 50_000;
  await page.run(6000);
  assert.equal(session.viewing!.placeTrouble?.kind, "superseded");
  session.saveHere();
  await page.run(2000);
  assert(!session.paused && page.stored < 2000);
});

test("saving here needs no room in the cluster", async (t) => {
  const page = new Page(t);
  const session = await page.watch(1000);
  saveElsewhere(page, 50_000);
  await page.run(7000);
  page.a.refusal = page.b.refusal = "no_slot";
  const { position } = session;
  session.saveHere();
  await page.run(4000);
  assert(session.position > position + 90, "the picture has stopped");
  assert(page.stored! >= position && page.stored! <= session.position);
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
