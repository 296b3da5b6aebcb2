// A place is saved over only by a choice that began after it was offered, and only by its student.

import assert from "node:assert/strict";
import { describe, test, type TestContext } from "node:test";
import { studentOf } from "../player/claims.js";
import type { Session } from "../player/session.js";
import { Page, tokenOf } from "./support/page.js";

const PHONE = -1;
const SEEDS = 40;

/** Its store tells devices apart, as the real one does. */
class Devices extends Page {
  override owner = { viewing: PHONE, epoch: 0 };

  phoneSaves(position: number): void {
    this.owner = { viewing: PHONE, epoch: this.owner.epoch + 100 };
    this.stored = position;
  }

  async pausedAt(frame: number): Promise<Session> {
    const session = await this.watch(frame);
    session.pause();
    await this.run(1000);
    return session;
  }

  /** The student reads what is on the screen, and presses Play. */
  async playAdvisedly(session: Session): Promise<void> {
    await this.run(1500);
    session.play();
    await this.run(1500);
  }
}

function assertAsks(page: Page, session: Session, place: number): void {
  assert.deepEqual([page.stored, session.paused, session.offer?.frame], [place, true, place]);
}

const GESTURES: Record<string, (page: Devices, session: Session) => Promise<void>> = {
  "a click that brings the focus": async (page, session) => {
    session.checkPlace();
    await page.run(120);
    session.play();
  },
  "a long press that brings the focus": async (page, session) => {
    const began = page.now();
    session.checkPlace();
    await page.run(3000);
    session.declineOffer(began);
    session.play(began);
  },
  "a double click": async (page, session) => {
    session.play();
    await page.run(400);
    assert(session.paused);
    session.play();
  },
  "a play while the offer is out of sight": async (page, session) => {
    page.inSight = false;
    session.checkPlace();
    await page.run(5000);
    session.play();
  },
};

for (const [gesture, make] of Object.entries(GESTURES)) {
  test(`${gesture} is no consent, and the next play is`, async (t) => {
    const page = new Devices(t);
    const session = await page.pausedAt(1000);
    page.phoneSaves(5000);
    await make(page, session);
    await page.run(3000);
    assertAsks(page, session, 5000);
    page.inSight = true;
    await page.playAdvisedly(session);
    assert(!session.paused && page.stored! < 1500);
  });
}

test("a click that lands on “Save it here” as it appears is no consent", async (t) => {
  const page = new Devices(t);
  const session = await page.watch(1000);
  page.phoneSaves(5000);
  while (!session.viewing!.saver.superseded) await page.run(25);
  session.saveHere();
  await page.run(3000);
  assertAsks(page, session, 5000);
});

test("a play that waited for a link's lecture to load asks first", async (t) => {
  const page = new Devices(t);
  page.phoneSaves(5000);
  assertAsks(page, await page.watch(2075), 5000);
});

test("a script that plays and at once seeks has not passed over the saved place", async (t) => {
  const page = new Devices(t);
  page.phoneSaves(5000);
  const session = await page.open();
  session.play();
  session.seek(2075);
  await page.run(3000);
  assertAsks(page, session, 5000);
});

test("a link that is opened again with no word from the store asks first", async (t) => {
  const page = new Devices(t);
  (await page.pausedAt(45_000)).close();
  await page.run(200);
  const place = page.stored!;
  page.a.saveFailure = "no_quorum";
  const again = await page.open(1500);
  page.a.saveFailure = undefined;
  await page.playAdvisedly(again);
  assertAsks(page, again, place);
});

test("a place that was accepted once is offered again when it is saved again", async (t) => {
  const page = new Devices(t);
  const session = await page.pausedAt(1000);
  page.phoneSaves(5000);
  await page.playAdvisedly(session);
  session.acceptOffer();
  await page.playAdvisedly(session);
  session.seek(1000);
  session.pause();
  await page.run(1000);
  page.phoneSaves(5000);
  await page.playAdvisedly(session);
  assertAsks(page, session, 5000);
});

test("a paused player leaves alone what another on its page has saved", async (t) => {
  const page = new Devices(t);
  const [lower, upper] = [await page.pausedAt(0), await page.open(15_000)];
  await page.playAdvisedly(upper);
  upper.pause();
  await page.run(1000);
  for (const session of [upper, lower]) session.savePlace();
  await page.run(1000);
  assert.equal(page.stored, upper.position);
});

describe("a first save that an outage has delayed past a pause", () => {
  async function pausesInAnOutage(page: Devices, session: Session): Promise<void> {
    page.a.saveFailure = "no_quorum";
    await page.playAdvisedly(session);
    session.pause();
  }

  async function outageEnds(page: Devices): Promise<void> {
    page.a.saveFailure = undefined;
    await page.run(10_000);
  }

  test("replaces the place that was on offer", async (t) => {
    const page = new Devices(t);
    page.phoneSaves(100);
    const session = await page.open(500);
    await pausesInAnOutage(page, session);
    await outageEnds(page);
    assert.deepEqual([page.stored, session.viewing!.placeTrouble], [session.position, undefined]);
  });

  test("leaves a later save alone, even one of the same frame", async (t) => {
    const page = new Devices(t);
    page.phoneSaves(100);
    const session = await page.open(500);
    await pausesInAnOutage(page, session);
    page.phoneSaves(100);
    await outageEnds(page);
    assertAsks(page, session, 100);
  });

  test("leaves a place alone whose offer was out of sight", async (t) => {
    const page = new Devices(t);
    page.phoneSaves(100);
    page.inSight = false;
    const session = await page.open(500);
    await pausesInAnOutage(page, session);
    await outageEnds(page);
    assertAsks(page, session, 100);
  });

  test("offers a place that the store could not tell before", async (t) => {
    const page = new Devices(t);
    page.phoneSaves(100);
    page.a.saveFailure = "no_quorum";
    const session = await page.open(500);
    await pausesInAnOutage(page, session);
    await outageEnds(page);
    assertAsks(page, session, 100);
  });
});

test("the next student on a page gets nothing of the last one's unsaved place", async (t) => {
  const page = new Page(t);
  page.credentials.token = tokenOf("ada");
  const ada = await page.watch(60_000);
  page.a.saveFailure = "no_quorum";
  const viewing = ada.viewing!;
  ada.close();
  const bob = await page.open(undefined, { token: tokenOf("bob") });
  assert.deepEqual([bob.position, bob.offer], [0, undefined]);
  bob.play();
  await page.run(2000);
  const start = page.plays.filter(({ reason }) => reason === "start").at(-1)!;
  assert.deepEqual([start.frame, start.device], [undefined, undefined]);
  assert.equal(viewing.saver.unsettled, viewing.position);
});

test("a viewing never uses another student's token", async (t) => {
  const page = new Page(t);
  page.credentials.token = tokenOf("ada");
  const session = await page.watch(1000);
  page.credentials.token = tokenOf("ada", 2);
  await page.run(6000);
  page.credentials.token = tokenOf("bob");
  page.a.state = "dead";
  session.close();
  await page.run(3000);
  assert.deepEqual(page.dialled.at(-1), { edge: "b", token: tokenOf("ada", 2) });
});

test("a last save whose own token is no longer taken is made with the page's", async (t) => {
  const page = new Page(t);
  const tokenFor = (...lectures: number[]): string =>
    `a.${btoa(JSON.stringify({ sub: "ada", lectures }))}.c`;
  page.credentials.token = page.validToken = tokenFor(7);
  const session = await page.watch(1000);
  await page.run(1000);
  const { position } = session;
  page.credentials.token = page.validToken = tokenFor(7, 8);
  page.a.state = "dead";
  session.close();
  await page.run(30_000);
  assert.equal(page.stored, position);
});

test("a renewal that comes late does not sign the last student in again", async (t) => {
  const page = new Page(t);
  await page.watch(1000);
  page.validToken = "second";
  let answer: ((token: string) => void) | undefined;
  page.credentials.refreshToken = () => new Promise((resolve) => (answer = resolve));
  page.a.state = "dead";
  await page.run(1000);
  page.credentials.token = tokenOf("bob");
  answer!("second");
  await page.run(100);
  assert.equal(page.credentials.token, tokenOf("bob"));
});

test("students are told apart by issuer and by every digit", () => {
  const named = (claims: string): string | undefined => studentOf(`a.${btoa(claims)}.c`);
  assert.equal(named('{"sub":17}'), named('{"sub":"17"}'));
  assert.notEqual(named('{"sub":10000000012345678}'), named('{"sub":10000000012345679}'));
  assert.notEqual(named('{"sub":17,"iss":"a"}'), named('{"sub":17,"iss":"b"}'));
  assert.equal(named("null"), undefined);
});

/** What one player has shown its student. */
interface Witness {
  session: Session;
  offered?: { frame: number; duration: number };
  /** Places that they have been at, or have passed over after they could read of them. */
  known: number[];
}

function isNear(one: number, other: number): boolean {
  return Math.abs(one - other) <= 75;
}

async function actAtRandom(context: TestContext, seed: number): Promise<number> {
  const page = new Devices(context, seed * 7919);
  const pick = <Item>(...items: Item[]): Item => items[Math.floor(page.random() * items.length)]!;
  const anyFrame = (): number => pick(1000, 5000, 20_000, 45_000);
  const witnesses: Witness[] = [];
  const viewings = new Map<number, Witness>();
  const open = async (): Promise<Witness> => {
    const session = await page.open(pick(undefined, anyFrame()));
    return { session, known: [] };
  };
  const run = async (duration: number): Promise<void> => {
    for (let left = duration; left > 0; left -= 20) {
      for (const each of witnesses) {
        const { viewing, offer, position } = each.session;
        if (viewing) viewings.set(viewing.id, each);
        if (offer?.frame !== each.offered?.frame) each.offered = offer && { ...offer, duration: 0 };
        if (page.inSight && each.offered) each.offered.duration += 20;
        if (isNear(position, page.stored!)) each.known.push(page.stored!);
      }
      await page.run(20);
    }
  };
  const click = async (witness: Witness, presses: number): Promise<void> => {
    const { session } = witness;
    const began = page.now();
    const read = witness.offered && witness.offered.duration >= 600 ? witness.offered.frame : NaN;
    if (pick(true, false)) session.checkPlace();
    for (let press = 0; press < presses; press++) {
      await run(pick(60, 120, 400));
      witness.known.push(read);
      if (session.paused) session.play(began);
      else session.pause();
    }
  };
  let displacements = 0;
  const breaches: string[] = [];
  page.stored = 0;
  page.onDisplaced = (place, by) => {
    if (place === 0) return;
    displacements++;
    const known = viewings.get(by)!.known.splice(0);
    if (!known.some((frame) => isNear(frame, place)))
      breaches.push(`seed ${seed} lost ${place} at ${page.now()}`);
  };
  witnesses.push(await open(), await open());
  for (let step = 0; step < 30; step++) {
    const at = pick(0, 1);
    const witness = witnesses[at]!;
    // One student does one thing at a time.
    witnesses[1 - at]!.session.pause();
    await run(200);
    await pick<() => unknown>(
      () => click(witness, 1),
      () => click(witness, 1),
      () => click(witness, 2),
      () => page.phoneSaves(anyFrame() + 200 * (step + 1)),
      () => witness.session.seek(anyFrame()),
      () => witness.session.savePlace(),
      () => (page.inSight = !page.inSight || pick(true, false)),
      async () => {
        witness.session.close();
        await run(100);
        witnesses[at] = await open();
        if (pick(true, false)) witnesses[at].session.play();
      },
    )();
    await run(pick(100, 400, 1200));
  }
  assert.deepEqual(breaches, []);
  return displacements;
}

test("no order of clicks, links, players and devices loses a place that was not offered", async (t) => {
  let displacements = 0;
  for (let seed = 1; seed <= SEEDS; seed++) {
    displacements += await actAtRandom(t, seed);
    t.mock.reset();
  }
  assert(displacements > SEEDS, `only ${displacements} places changed hands`);
});

describe("after a final refusal has ended a paused viewing", () => {
  async function refused(page: Devices): Promise<Session> {
    const session = await page.pausedAt(1000);
    session.viewing!.onRefused("not_found", 0);
    await page.run(1000);
    return session;
  }

  test("a seek says where the next play starts", async (t) => {
    const page = new Devices(t);
    const session = await refused(page);
    session.seek(5000);
    assert.equal(session.position, 5000);
    await page.playAdvisedly(session);
    assert(session.position > 5000 && page.stored! >= 5000);
  });

  for (const start of [1000, undefined]) {
    test(`a play that is refused too keeps the place, from a start at ${start}`, async (t) => {
      const page = new Devices(t);
      const session = await page.watch(start);
      await page.run(10_000);
      session.pause();
      await page.run(1000);
      const place = page.stored!;
      session.viewing!.onRefused("not_found", 0);
      session.play();
      session.viewing!.onRefused("not_found", 0);
      await page.playAdvisedly(session);
      assert(!session.paused && session.position > place && session.position < place + 50);
      assert(page.stored! >= place, `${page.stored} is saved over ${place}`);
    });
  }

  test("accepting an offer goes there, and does not save the old place over it", async (t) => {
    const page = new Devices(t);
    const session = await refused(page);
    page.phoneSaves(9000);
    await page.playAdvisedly(session);
    assertAsks(page, session, 9000);
    session.viewing!.onRefused("not_found", 0);
    session.acceptOffer();
    await page.playAdvisedly(session);
    assert(page.stored! >= 9000, `${page.stored} is saved`);
    assert(session.position > 9000);
  });
});
