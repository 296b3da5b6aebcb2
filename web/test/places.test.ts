// Play always plays and saves, and the student's other places stay on offer.

import assert from "node:assert/strict";
import { describe, test, type TestContext } from "node:test";
import { PlayLog } from "../player/core/play-log.js";
import { Painter } from "../player/media/painter.js";
import type { Session } from "../player/session.js";
import { Page } from "./support/page.js";

async function play(page: Page, session: Session): Promise<void> {
  session.play();
  await page.run(1500);
}

async function pause(page: Page, session: Session): Promise<void> {
  session.pause();
  await page.run(1000);
}

async function pausedAt(page: Page, frame: number): Promise<Session> {
  const session = await page.open(frame);
  await play(page, session);
  await pause(page, session);
  return session;
}

function offered(session: Session): number[] {
  return session.offers.map(({ frame }) => frame);
}

/** The student has left off at frame 3000. */
function returning(context: TestContext): Page {
  const page = new Page(context);
  page.store.saveElsewhere(3000);
  return page;
}

/** Pauses the session, which must be playing, and expects these places below its own. */
async function assertKeeps(page: Page, session: Session, others: number[]): Promise<void> {
  assert(session.viewing?.playhead.moving, "it does not play");
  await pause(page, session);
  assert.deepEqual(page.store.frames, [session.position, ...others]);
  assert.deepEqual(offered(session), others);
}

describe("a page that opens where the student left off", () => {
  for (const [how, move] of Object.entries({
    "plays at once": () => {},
    "skips back twice first": (session: Session) =>
      [2750, 2500].forEach((to) => session.skipTo(to)),
  })) {
    test(`and ${how} offers nothing, and replaces that place`, async (t) => {
      const page = returning(t);
      const session = await page.open();
      move(session);
      session.play();
      for (let step = 0; step < 100; step++) {
        assert.deepEqual(offered(session), []);
        await page.run(10);
      }
      await assertKeeps(page, session, []);
    });
  }

  test("continues from a place that has moved on since, without a word", async (t) => {
    const page = returning(t);
    const session = await page.open();
    page.store.saveElsewhere(50_000);
    page.a.storeDelay = 500;
    session.play();
    for (let step = 0; step < 200; step++) {
      await page.run(10);
      assert.deepEqual(offered(session), []);
    }
    assert(session.position > 50_000);
    await assertKeeps(page, session, []);
  });

  test("replaces the end of a lecture that is watched again", async (t) => {
    const page = new Page(t);
    page.store.saveElsewhere(90_000);
    const session = await page.open();
    assert.equal(session.position, 0);
    session.skipTo(250);
    await play(page, session);
    await assertKeeps(page, session, []);
  });

  for (const [side, trimmed] of Object.entries({
    end: { frames: 2000 },
    start: { trim: { first: 5000 } },
  })) {
    test(`keeps a place that is trimmed off the ${side}, if it skips before it plays`, async (t) => {
      const page = returning(t);
      page.lecture = { ...page.lecture, ...trimmed };
      const session = await page.open();
      session.skipTo(session.position + 125);
      await play(page, session);
      await pause(page, session);
      assert.deepEqual(page.store.frames, [session.position, 3000]);
      assert.deepEqual(offered(session), []);
    });
  }

  test("keeps that place if a script plays and at once goes somewhere else", async (t) => {
    const page = returning(t);
    const session = await page.open();
    session.play();
    session.seek(20_000);
    await page.run(1500);
    await assertKeeps(page, session, [3000]);
  });
});

test("a link plays at once, and the place stays on offer, also after it is passed", async (t) => {
  const page = returning(t);
  const session = await page.open(2800);
  assert.deepEqual(
    session.offers.map(({ frame, later }) => [frame, later]),
    [[3000, false]],
  );
  session.play();
  await page.run(20_000);
  await assertKeeps(page, session, [3000]);
});

test("a link that is opened with no word from the store learns of the place by saving", async (t) => {
  const page = returning(t);
  page.a.saveFailure = "no_quorum";
  const session = await page.open(500);
  page.a.saveFailure = undefined;
  await play(page, session);
  await assertKeeps(page, session, [3000]);
});

test("Play in a tab that was left behind plays, and keeps the later place", async (t) => {
  const page = new Page(t);
  const session = await pausedAt(page, 1000);
  page.store.saveElsewhere(5000);
  await play(page, session);
  await assertKeeps(page, session, [5000]);
});

test("a tab that is hidden or closed does not bring back a place that was continued", async (t) => {
  const page = new Page(t);
  const session = await pausedAt(page, 1000);
  page.store.saveElsewhere(5000, { from: session.position });
  session.savePlace();
  session.close();
  await page.run(1000);
  assert.deepEqual(page.store.frames, [5000]);
});

test("a page that plays on is told of each move of a later device", async (t) => {
  const page = new Page(t);
  const session = await page.watch(1000);
  for (const frame of [250, 3775]) {
    page.store.saveElsewhere(frame);
    await page.run(5500);
    assert.deepEqual(
      session.offers.map(({ frame, later }) => [frame, later]),
      [[frame, true]],
    );
  }
  await pause(page, session);
  assert.deepEqual(page.store.frames, [3775, session.position]);
});

test("a paused page learns of a later place by looking, and of its erasure", async (t) => {
  const page = new Page(t);
  const session = await pausedAt(page, 1000);
  page.store.saveElsewhere(5000);
  session.checkPlaces();
  await page.run(100);
  assert.deepEqual(
    session.offers.map(({ frame, later }) => [frame, later]),
    [[5000, true]],
  );
  page.store.erase();
  session.checkPlaces();
  await page.run(100);
  assert.deepEqual(offered(session), []);
});

test("a look that a save has overtaken is not believed", async (t) => {
  const page = new Page(t);
  const session = await pausedAt(page, 1000);
  page.httpDelay = 450;
  session.checkPlaces();
  page.store.saveElsewhere(5000);
  session.seek(1001);
  await page.run(1000);
  assert.deepEqual(offered(session), [5000]);
});

test("each offer can be taken, and the place that is left is offered in its turn", async (t) => {
  const page = returning(t);
  page.store.saveElsewhere(9000, { viewing: -2 });
  const session = await page.watch(20_000);
  for (let hop = 0; hop < 6; hop++) {
    const [left, [stays, taken]] = [session.position, offered(session)];
    session.takeOffer(taken!);
    await play(page, session);
    assert(session.position > taken! && session.position < taken! + 50);
    assert.deepEqual(offered(session), [left, stays]);
    assert.equal(page.store.frames.length, 3);
  }
});

test("the start, the end and a place that is as good as another are not offered", async (t) => {
  const page = new Page(t);
  for (const [viewing, frame] of [0, 90_000, 1020, 5000, 5020].entries())
    page.store.saveElsewhere(frame, { viewing });
  assert.deepEqual(offered(await page.open(1000)), [5020]);
});

test("two players on a page keep a place each", async (t) => {
  const page = new Page(t);
  const [lower, upper] = [await pausedAt(page, 1000), await pausedAt(page, 15_000)];
  for (const session of [upper, lower]) session.savePlace();
  await page.run(1000);
  assert.deepEqual(page.store.frames, [upper.position, lower.position]);
});

test("a pause within an outage says how old it is, with the time that the device slept", async (t) => {
  const page = returning(t);
  let slept = 0;
  t.mock.method(Date, "now", () => page.now() + slept);
  const session = await page.open(500);
  page.a.saveFailure = "no_quorum";
  await play(page, session);
  const pausedAt = page.now();
  await pause(page, session);
  for (slept of [0, 3_600_000]) {
    await page.run(10_000);
    const { at, paused_ms, pressed_ms } = page.saves.at(-1)!;
    assert.equal(paused_ms, at - pausedAt + slept);
    assert(pressed_ms! > paused_ms, "the press seems later than the pause");
  }
});

test("a lecture that was finished elsewhere starts again, and spares the page's place", async (t) => {
  const page = returning(t);
  const session = await page.open();
  page.store.saveElsewhere(90_000, { viewing: 5 });
  await play(page, session);
  assert(session.position < 100 && page.store.frames.includes(3000));
});

test("taking an offer in a pause keeps a place that another device had replaced", async (t) => {
  const page = new Page(t);
  const session = await pausedAt(page, 1000);
  const left = session.position;
  page.store.saveElsewhere(3000, { from: left });
  session.takeOffer(3000);
  await play(page, session);
  await assertKeeps(page, session, [left]);
  const again = page.saves.filter(({ position }) => position === left).at(-1)!;
  assert.equal(again.from, left, "an edge would take it for a retry");
});

test("a viewing that a closing stops saves its place", async (t) => {
  const page = new Page(t);
  const session = await page.open(1000);
  await play(page, session);
  const left = session.position;
  page.a.refusal = page.b.refusal = "not_found";
  session.seek(50_000);
  await page.run(2000);
  assert(session.viewing!.stopped);
  assert.deepEqual(page.store.frames, [left]);
});

test("a pause within an outage is kept, and no other device is blamed", async (t) => {
  const page = returning(t);
  page.a.saveFailure = "no_quorum";
  const session = await pausedAt(page, 500);
  page.store.saveElsewhere(3000);
  page.a.saveFailure = undefined;
  await page.run(10_000);
  assert.deepEqual(page.store.frames, [3000, session.position]);
  assert.equal(session.viewing!.placeTrouble, undefined);
  assert.equal(session.viewing!.saver.acknowledged, session.position);
  assert.deepEqual(
    session.offers.map(({ frame, later }) => [frame, later]),
    [[3000, false]],
  );
  const { at, pressed_ms } = page.saves.at(-1)!;
  assert(Math.abs(at - pressed_ms! - page.plays[0]!.at) < 50, "it misdates the press");
});

test("nor is one blamed for the place that an offer left within an outage", async (t) => {
  const page = returning(t);
  const session = await pausedAt(page, 500);
  const left = session.position;
  page.a.saveFailure = "no_quorum";
  session.takeOffer(3000);
  await play(page, session);
  await pause(page, session);
  page.a.saveFailure = undefined;
  await page.run(10_000);
  assert.deepEqual(new Set(page.store.frames), new Set([left, session.position]));
  assert.deepEqual(
    session.offers.map(({ frame, later }) => [frame, later]),
    [[left, false]],
  );
});

test("a pause within an outage goes before an older place, with no ticket", async (t) => {
  const page = returning(t);
  page.a.saveFailure = "no_quorum";
  const session = await pausedAt(page, 500);
  page.a.saveFailure = undefined;
  await page.run(10_000);
  assert.deepEqual(page.store.frames, [session.position, 3000]);
  assert(page.heard.every(({ type }) => type !== "ticket"));
});

describe("after an erasure", () => {
  async function erased(page: Page): Promise<Session> {
    const session = await page.watch(1000);
    page.store.erase();
    await page.run(6000);
    assert.deepEqual(session.viewing!.placeTrouble, { kind: "erased" });
    return session;
  }

  test("nothing saves until Play is pressed", async (t) => {
    const page = returning(t);
    const session = await erased(page);
    page.sent.length = 0;
    session.seek(9000);
    void session.setSpeed(150);
    await page.run(6000);
    await pause(page, session);
    assert.deepEqual([page.saves, offered(session)], [[], []]);
    await play(page, session);
    await assertKeeps(page, session, []);
  });

  test("nor does a seek that comes before the player has heard of it", async (t) => {
    const page = new Page(t);
    const session = await page.watch(1000);
    page.store.erase();
    session.seek(9000);
    await page.run(6000);
    assert.deepEqual(page.store.frames, []);
  });

  test("saving again needs no room in the cluster", async (t) => {
    const page = new Page(t);
    const session = await erased(page);
    page.a.refusal = page.b.refusal = "no_slot";
    const { position } = session;
    session.saveAgain();
    await page.run(4000);
    assert(session.position > position + 90, "the picture has stopped");
    assert(page.stored! >= position && page.stored! <= session.position);
  });
});

test("no order of presses, links, offers and devices stops a player or loses a place", async (t) => {
  let overtaken = 0;
  for (let seed = 1; seed <= 40; seed++) {
    const page = new Page(t, seed * 7919);
    const pick = <Item>(...items: Item[]): Item => items[Math.floor(page.random() * items.length)]!;
    const anyFrame = (): number => 1000 + Math.floor(page.random() * 80_000);
    const sessions = [await page.open(), await page.open(anyFrame())];
    for (let step = 0; step < 25; step++) {
      const at = pick(0, 1);
      const session = sessions[at]!;
      const before = page.store.places.filter(({ viewing }) => viewing !== session.viewing?.id);
      const offer = pick(...offered(session));
      const press = async (): Promise<number | undefined> => {
        const [latest, begins] = [page.stored, !session.viewing];
        await play(page, session);
        assert(session.viewing?.playhead.moving, `seed ${seed} does not play`);
        await pause(page, session);
        assert.equal(page.stored, session.position, `seed ${seed} does not save`);
        if (before.some(({ frame }) => frame === latest)) overtaken++;
        const start = page.plays.filter(({ reason }) => reason === "start").at(-1)!;
        return begins ? (start.frame ?? latest) : undefined;
      };
      const continued = await pick<() => unknown>(
        press,
        press,
        () => offer && (session.takeOffer(offer), press()),
        () => page.store.saveElsewhere(anyFrame(), { viewing: -step }),
        () => session.seek(anyFrame()),
        () => session.checkPlaces(),
        async () => (
          session.close(),
          (sessions[at] = await page.open(pick(undefined, anyFrame())))
        ),
      )();
      await page.run(pick(200, 600));
      for (const { viewing, frame } of before.filter(({ frame }) => frame !== continued))
        assert.equal(page.store.frameOf(viewing), frame, `seed ${seed} lost a place`);
    }
    t.mock.reset();
  }
  assert(overtaken > 100, `only ${overtaken} presses took the first place from another viewing`);
});

describe("after a final refusal has ended a paused viewing", () => {
  async function refused(page: Page): Promise<Session> {
    const session = await pausedAt(page, 1000);
    session.viewing!.onRefused("not_found", 0);
    await page.run(1000);
    return session;
  }

  test("a seek says where the next play starts", async (t) => {
    const page = new Page(t);
    const session = await refused(page);
    session.seek(5000);
    assert.equal(session.position, 5000);
    await play(page, session);
    assert(session.position > 5000 && page.stored! >= 5000);
  });

  for (const start of [1000, undefined]) {
    test(`a play that is refused too keeps the place, from a start at ${start}`, async (t) => {
      const page = new Page(t);
      const session = await page.watch(start);
      await page.run(10_000);
      session.pause();
      await page.run(1000);
      const place = page.stored!;
      session.viewing!.onRefused("not_found", 0);
      session.play();
      session.viewing!.onRefused("not_found", 0);
      await play(page, session);
      assert(!session.paused && session.position > place && session.position < place + 50);
      assert(page.stored! >= place, `${page.stored} is saved over ${place}`);
    });
  }

  test("an offer can be taken, and keeps the old place", async (t) => {
    const page = new Page(t);
    const session = await refused(page);
    const { position } = session;
    page.store.saveElsewhere(9000);
    session.takeOffer(9000);
    await play(page, session);
    assert(session.position > 9000);
    await assertKeeps(page, session, [position]);
  });
});

test("only the last save asks not to be gathered", async (t) => {
  const page = returning(t);
  const awaited = (): boolean[] => page.saves.map((save) => save.awaited === true);
  const continued = await page.open();
  await play(page, continued);
  await pause(page, continued);
  const routine = awaited().length;
  assert(routine > 0 && !awaited().includes(true));

  const linked = await pausedAt(page, 100);
  await play(page, linked);
  await pause(page, linked);
  assert(awaited().length > routine && !awaited().includes(true));

  await play(page, linked);
  linked.close();
  await page.run(100);
  assert(awaited().at(-1));
});

test("an offer that finds no slot leaves a shared stream playing", async (t) => {
  const page = returning(t);
  const session = await page.watch(500);
  page.a.refusal = page.b.refusal = "no_slot";
  session.tick();
  const { position: left, viewing } = session;
  session.takeOffer(3000);
  await play(page, session);
  assert(session.viewing === viewing && !session.paused);
  assert(session.position > left + 30 && session.position < left + 40, `at ${session.position}`);
  assert.deepEqual(page.troubles, [{ kind: "refused", reason: "no_slot", retrying: false }]);
  await page.run(6000);
  assert(session.position > left + 170);
  assert.equal(page.openConnections.length, 1);
  assert.deepEqual(offered(session), [3000]);
  page.a.refusal = page.b.refusal = undefined;
  session.tick();
  const leftAgain = session.position;
  session.takeOffer(3000);
  await play(page, session);
  await assertKeeps(page, session, [leftAgain]);
});

test("the screen then goes on with the next frame", async (t) => {
  const page = returning(t);
  const session = await page.watch(500);
  const painted: number[] = [];
  const source = { prepare() {}, close() {}, paint: () => true };
  const painter = new Painter(source, (frame) => painted.push(frame));
  const watch = async (duration: number): Promise<void> => {
    for (let left = duration; left > 0; left -= 10) {
      painter.refresh(session.viewing!);
      await page.run(10);
    }
  };
  await watch(500);
  page.a.refusal = page.b.refusal = "no_slot";
  session.takeOffer(3000);
  session.play();
  await watch(1000);
  assert.equal(page.troubles.length, 1);
  assert(session.position - painted.at(-1)! < 5);
  assert.deepEqual(
    painted,
    painted.map((_, index) => painted[0]! + index),
  );
});

test("the old stream's failure does not disturb an offer that is being taken", async (t) => {
  const page = returning(t);
  const session = await page.watch(500);
  session.tick();
  const left = session.position;
  page.openConnections[0]!.say({ type: "interrupted", frame: left + 5 });
  session.takeOffer(3000);
  await play(page, session);
  assert(session.position > 3020);
  await assertKeeps(page, session, [left]);
});

test("taking an offer in a full cluster keeps the student's room there", async (t) => {
  const page = returning(t);
  const session = await page.watch(500);
  page.a.full = page.b.full = true;
  session.tick();
  const left = session.position;
  session.takeOffer(3000);
  await play(page, session);
  assert(session.position > 3000);
  await assertKeeps(page, session, [left]);
  assert.equal(page.openConnections.length, 1);
});

test("a press from before a sleep of over a day is dated like any other", async (t) => {
  const page = returning(t);
  page.a.saveFailure = "no_quorum";
  let date = 0;
  t.mock.method(Date, "now", () => date);
  await play(page, await page.open(500));
  date += 25 * 3600_000;
  await page.run(10_000);
  const { pressed_ms, stamp_ms } = page.saves.at(-1)!;
  assert.deepEqual([pressed_ms, stamp_ms], [date, date]);
});

for (const [how, glance, playedFrom, stale] of [
  ["a glance further on leaves in view", true, 3000, false],
  ["watching further on has passed", false, 3000, true],
  ["watching from a link further on leaves in view", false, 4000, false],
] as const) {
  test(`${how} the place from before`, async (t) => {
    const page = returning(t);
    page.store.saveElsewhere(5000, { viewing: -2, glance });
    for (let frame = playedFrom; frame < 5000; frame++) page.store.played.add(frame);
    const { offers } = await page.open();
    assert.deepEqual(
      offers.map(({ frame, stale }) => [frame, stale]),
      [[3000, stale]],
    );
  });
}

test("a link that finds five places offers the four that are no glance", async (t) => {
  const page = new Page(t);
  for (const viewing of [1, 2, 3, 4, 5])
    page.store.saveElsewhere(1000 * viewing, { viewing, glance: viewing === 5 });
  assert.deepEqual(offered(await page.open(9000)), [4000, 3000, 2000, 1000]);
});

test("the store hears of all that was played, also from a page that was closed in an outage", async (t) => {
  const page = new Page(t);
  const first = await page.watch(1000);
  page.a.saveFailure = "no_quorum";
  await page.run(8000);
  first.close();
  const second = await page.open();
  await play(page, second);
  page.a.saveFailure = undefined;
  await page.run(6000);
  await pause(page, second);
  assert.equal(page.store.played.size, second.position - 1000);
  assert.equal(page.saves.at(-1)!.played, second.position - 1000);
});

test("of more runs than a save holds, the longest are told", () => {
  const log = new PlayLog();
  for (let run = 1; run <= 100; run++) log.onShown(1000 * run, 1000 * run + run);
  const { played, runs } = log.report(1);
  assert.deepEqual([played, runs!.length, runs![0]], [5050, 64, 69_000]);
});
