// The catalogue on a slow link, and after the edge that served it has died.

import assert from "node:assert/strict";
import { after, before, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Browser } from "playwright-core";
import { SHOW_BY_MS } from "../../player/core/timing.js";
import { Cluster, TONE_HERTZ } from "./cluster.js";
import { launchBrowser, Viewer } from "./viewer.js";

let cluster: Cluster;
let browser: Browser;
let students = 0;

before(async () => {
  cluster = await Cluster.start();
  browser = await launchBrowser();
  for (const title of ["First", "Second"]) await cluster.ingest(title, 30, "-ac 2");
});

after(async () => {
  await browser?.close();
  await cluster?.stop();
});

async function open(context: TestContext, query = "", script?: string): Promise<Viewer> {
  const token = await cluster.convoy("token", `student-${++students}`);
  const url = `${cluster.origin}/${query}#token=${cluster.link(token)}`;
  const viewer = await Viewer.open(browser, url, { script });
  context.after(() => viewer.close());
  return viewer;
}

test("posters come one at a time, and one that fails comes at the next refresh", async (t) => {
  const script = `const real = fetch;
    let asked = 0, open = 0;
    window.fetch = async (url, options) => {
      if (!url.endsWith("/poster")) return real(url, options);
      window.most = Math.max(window.most ?? 0, ++open);
      const fails = ++asked === 1;
      await new Promise((resolve) => setTimeout(resolve, 100));
      open--;
      return fails ? new Response("", { status: 429 }) : real(url, options);
    }`;
  const viewer = await open(t, "", script);
  const shown = viewer.page.locator("#lectures img:not([hidden])");
  await shown.first().waitFor();
  assert.equal(await viewer.page.evaluate("most"), 1);
  await viewer.page.evaluate(() => document.dispatchEvent(new Event("visibilitychange")));
  await shown.nth(1).waitFor();
});

test("the time that a card's lecture takes to load counts towards its start", async (t) => {
  const viewer = await open(t);
  await viewer.page.evaluate(() =>
    addEventListener("click", () => Object.assign(window, { clicked: performance.now() }), true),
  );
  await viewer.page.route("**/start?*", (route) => sleep(200).then(() => route.continue()));
  // The deadline is read as it is set, since a crowded machine can miss any.
  await viewer.page.evaluate(() =>
    addEventListener(
      "ready",
      () =>
        queueMicrotask(() => {
          const { playhead } = player.session!.viewing!;
          const run = playhead.run.bind(playhead);
          playhead.run = (speed, actedAt) => {
            Object.assign(window, { actedAt });
            run(speed, actedAt);
          };
        }),
      true,
    ),
  );
  await viewer.page.locator("#lectures").getByText("First").click();
  await viewer.watch(1);
  assert((await viewer.page.evaluate<number>("actedAt - clicked")) < SHOW_BY_MS / 3);
});

test("without the edge that served them, one page opens at its release and another has sound", async (t) => {
  const waited = String(await cluster.ingest("Later", 5, "-an"));
  const watching = await open(t);
  await watching.page.locator("#lectures").getByText("First").click();
  await watching.watch(10);

  await cluster.convoy("lectures", "edit", waited, "--release", "2099-01-01T12:00Z");
  await watching.until(() => {
    document.dispatchEvent(new Event("visibilitychange"));
    return !document.querySelector("#lectures")!.textContent!.includes("Later");
  });
  const waiting = await open(t, `?lecture=${waited}`);
  await waiting.page.getByRole("status").getByText("This lecture opens on").waitFor();
  await sleep(1000);

  await cluster.kill(await cluster.nameOf(new URL(cluster.origin).host));
  await cluster.convoy("lectures", "edit", waited, "--release", "2020-01-01T12:00Z");
  await t.test("sound", async () => {
    await watching.page.locator("#lectures").getByText("Second").click();
    await watching.watch(50);
    assert(Math.abs((await watching.pitch()) - TONE_HERTZ) < 10);
  });
  await t.test("release", () => waiting.until(() => player.duration > 0));
});
