import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster } from "./cluster.js";
import { launchBrowser, launchChromium, PATIENCE_MS } from "./viewer.js";

let cluster: Cluster;
before(async () => (cluster = await Cluster.start()));
after(() => cluster?.stop());

test("a link that opens in a new tab keeps its own tab's student", async (t) => {
  const browser = await launchBrowser();
  t.after(() => browser.close());
  const context = await browser.newContext();
  const tabs = [];
  for (const student of ["ada", "bob", "eve"]) {
    const [page, token] = [await context.newPage(), await cluster.convoy("token", student)];
    await page.goto(`${cluster.origin}/#token=${token}`);
    tabs.push({ page, token });
  }
  for (const { page, token } of [...tabs, ...tabs]) {
    const link = page.locator("#synthetic a").first();
    const [opened] = await Promise.all([
      context.waitForEvent("page"),
      link.click({ modifiers: ["Control"] }),
    ]);
    assert.equal(await opened.locator("convoy-player").getAttribute("token"), token);
    await opened.close();
  }
  const stranger = await context.newPage();
  await stranger.goto(cluster.origin);
  await stranger.getByText("Open this page from your course").waitFor();
});

test("Back does not bring the last student's sign-in out of the browser's cache", async (t) => {
  const browser = await launchChromium(["--disable-back-forward-cache"]);
  t.after(() => browser.close());
  const page = await browser.newPage();
  await page.addInitScript(`addEventListener("pageshow", ({ persisted }) => {
    if (persisted) sessionStorage.restored = true;
  })`);
  // Playwright loses track of a page that comes from that cache.
  const devtools = await page.context().newCDPSession(page);
  const until = async (expression: string): Promise<unknown> => {
    for (const deadline = Date.now() + PATIENCE_MS; ; await sleep(50)) {
      const answer = await devtools.send("Runtime.evaluate", { expression }).catch(() => undefined);
      if (answer?.result.value) return answer.result.value;
      assert(Date.now() < deadline, `never true: ${expression}`);
    }
  };
  const [ada, bob] = [await cluster.convoy("token", "ada"), await cluster.convoy("token", "bob")];
  for (const [search, token] of Object.entries({ ada, bob })) {
    await page.goto(`${cluster.origin}/?${search}#token=${token}`, { waitUntil: "networkidle" });
  }
  await until("(history.back(), true)");
  await until(`sessionStorage.restored && location.search === "?ada"`);
  const used = await until(`document.querySelector("#synthetic a")?.checkVisibility() &&
    (document.querySelector("#synthetic a").click(), document.querySelector("convoy-player").token)`);
  assert.equal(used, bob);
});

test("nor does it sign out a student whose browser denies storage", async (t) => {
  const browser = await launchBrowser();
  t.after(() => browser.close());
  const page = await browser.newPage();
  await page.addInitScript(`Object.defineProperty(window, "sessionStorage", {
    get() { throw new DOMException("denied", "SecurityError"); },
  })`);
  await page.goto(`${cluster.origin}/#token=${await cluster.convoy("token", "ada")}`);
  await page.locator("#synthetic a").first().waitFor();
  await page.evaluate(`window.same = true;
    dispatchEvent(new PageTransitionEvent("pageshow", { persisted: true }))`);
  await sleep(1000);
  assert(await page.evaluate("window.same"), "the page was reloaded");
});
