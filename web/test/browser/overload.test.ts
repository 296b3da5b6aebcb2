import assert from "node:assert/strict";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Status } from "../../dashboard/api.js";
import { Cluster } from "./cluster.js";
import { launchBrowser, PATIENCE_MS, Viewer } from "./viewer.js";

test("a student who is refused is told so, and starts when a slot is free", async (t) => {
  const cluster = await Cluster.startWithSlots(2);
  t.after(() => cluster.stop());
  const browser = await launchBrowser();
  t.after(() => browser.close());

  const playing: Viewer[] = [];
  for (;;) {
    assert(playing.length < 20, "nobody was refused");
    const token = await cluster.convoy("token", "ana");
    const link = `${cluster.origin}/?lecture=${playing.length}#token=${cluster.link(token)}`;
    const viewer = await Viewer.open(browser, link, { width: 400 });
    await viewer.page.locator("#start").click();
    await viewer.until(() => painted.length > 0 || player.shadowRoot?.querySelector(".shown"));
    if (await viewer.page.evaluate(() => painted.length > 0)) {
      playing.push(viewer);
      continue;
    }
    await viewer.page.getByText("A lot of people are watching").waitFor();
    for (const other of playing) await other.close();
    await viewer.watch(5);
    await viewer.page.getByText("A lot of people are watching").waitFor({ state: "detached" });
    assert.deepEqual(await viewer.runStarts(false), [0]);
    return viewer.close();
  }
});

test("a paused seek that is refused says why the screen is blank", async (t) => {
  const cluster = await Cluster.start();
  t.after(() => cluster.stop());
  const browser = await launchBrowser();
  t.after(() => browser.close());
  const token = await cluster.convoy("token", "ana");
  const viewer = await Viewer.open(
    browser,
    `${cluster.origin}/?lecture=3#token=${cluster.link(token)}`,
  );
  await viewer.play();
  await viewer.pauseAndSave();
  await viewer.page.evaluate(() => {
    const send = Reflect.get<WebSocket, "send">(WebSocket.prototype, "send");
    WebSocket.prototype.send = function (text: string): void {
      const { type, request } = JSON.parse(text) as { type: string; request?: number };
      if (type !== "play") return send.call(this, text);
      const data = JSON.stringify({ type: "refused", request, reason: "no_slot", retry_ms: 9000 });
      queueMicrotask(() => this.dispatchEvent(new MessageEvent("message", { data })));
    };
    player.currentTime = 10;
  });
  await viewer.page.getByText("A lot of people are watching").waitFor();
  await viewer.close();
});

test("with every stream server dead, neither a viewer nor a newcomer reads of a crowd", async (t) => {
  const cluster = await Cluster.start(["--stream-servers", "1"]);
  t.after(() => cluster.stop());
  const browser = await launchBrowser();
  t.after(() => browser.close());
  const open = async (student: string): Promise<Viewer> => {
    const token = await cluster.convoy("token", student);
    return Viewer.openEmbedded(browser, cluster.origin, `lecture="3" token="${token}"`);
  };
  const [viewer, newcomer] = [await open("ana"), await open("ben")];
  await viewer.play();
  await cluster.kill("stream-1");
  await viewer.page.getByText("The video service has a fault").waitFor();
  await newcomer.page.locator("#start").click();
  await newcomer.page.getByText("The video service has a fault").waitFor();
  const unfed = async (): Promise<number> =>
    (
      JSON.parse(
        await cluster.convoy("status", "--json").catch((error: { stdout: string }) => error.stdout),
      ) as Status
    ).totals.unfed;
  // The dashboard's verdicts rest on this count, which must not stand still while viewers wait.
  const first = await unfed();
  for (const end = Date.now() + PATIENCE_MS; (await unfed()) < first + 3; await sleep(200))
    assert(Date.now() < end);
  for (const each of [viewer, newcomer]) await each.close();
});

test("a new cluster says that it has no recordings, on the shelf and in a player", async (t) => {
  // `convoy up` marks its own folder as a library, which a new installation's is not yet.
  const empty = await mkdtemp(join(tmpdir(), "convoy-library-"));
  t.after(() => rm(empty, { recursive: true }));
  const cluster = await Cluster.startEdited((text) =>
    text.replace(/^folder = ".*library"$/m, `folder = "${empty}"`),
  );
  t.after(() => cluster.stop());
  const browser = await launchBrowser();
  t.after(() => browser.close());
  const token = await cluster.convoy("token", "ana");
  const viewer = await Viewer.open(
    browser,
    `${cluster.origin}/?lecture=100000#token=${cluster.link(token)}`,
  );
  for (const part of ["#message", "convoy-player"])
    await viewer.page.locator(part).getByText("no recordings here at the moment").waitFor();
  await viewer.close();
});
