import assert from "node:assert/strict";
import { after, before, describe, test, type TestContext } from "node:test";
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

/** Waits until an expression is true in a tab, and returns its value. */
type Until = (expression: string) => Promise<unknown>;

const RESTORED = `document.cookie.includes("restored")`;

/** Ada and then Bob sign in in one tab, and Back takes Ada's page from the cache if it is there. */
async function goBackToAda(context: TestContext, script: string): Promise<[Until, string]> {
  const browser = await launchChromium(["--disable-back-forward-cache"]);
  context.after(() => browser.close());
  const page = await browser.newPage();
  await page.addInitScript(`${script};
    addEventListener("pageshow", ({ persisted }) => {
      if (persisted) document.cookie = "restored=yes";
    })`);
  // Playwright loses track of a page that comes from that cache.
  const devtools = await page.context().newCDPSession(page);
  const until: Until = async (expression) => {
    for (const deadline = Date.now() + PATIENCE_MS; ; await sleep(50)) {
      const answer = await devtools.send("Runtime.evaluate", { expression }).catch(() => undefined);
      if (answer?.result.value) return answer.result.value as unknown;
      assert(Date.now() < deadline, `never true: ${expression}`);
    }
  };
  const [ada, bob] = [await cluster.convoy("token", "ada"), await cluster.convoy("token", "bob")];
  for (const [search, token] of Object.entries({ ada, bob })) {
    await page.goto(`${cluster.origin}/?${search}#token=${token}`, { waitUntil: "networkidle" });
    await page.locator("#synthetic a").first().waitFor();
  }
  await until("(history.back(), true)");
  await until(`location.search === "?ada"`);
  return [until, bob];
}

const TOKEN_IN_USE = `document.querySelector("#synthetic a")?.checkVisibility() &&
  (document.querySelector("#synthetic a").click(), document.querySelector("convoy-player").token)`;

test("Back does not bring the last student's sign-in out of the browser's cache", async (t) => {
  const [until, bob] = await goBackToAda(t, "delete window.BroadcastChannel");
  await until(RESTORED);
  assert.equal(await until(TOKEN_IN_USE), bob);
});

test("nor where a cached page's storage is stale, as after a launch from another site", async (t) => {
  const stale = `const [real, seen] = [sessionStorage, { ...sessionStorage }];
    Object.defineProperty(window, "sessionStorage", { value: {
      getItem: (key) => seen[key] ?? null,
      setItem: (key, value) => real.setItem(key, (seen[key] = value)),
      removeItem: (key) => (delete seen[key], real.removeItem(key)),
    } })`;
  const [until, bob] = await goBackToAda(t, stale);
  assert.equal(await until(TOKEN_IN_USE), bob);
});

test("nor where storage is denied, and the page cannot know who signed in last", async (t) => {
  const denies = `Object.defineProperty(window, "sessionStorage", {
    get() { throw new DOMException("denied", "SecurityError"); },
  })`;
  const [until] = await goBackToAda(t, denies);
  await until(RESTORED);
  const shown = await until(`${TOKEN_IN_USE} || document.querySelector("#message").textContent`);
  assert.match(String(shown), /^Open this page from your course/);
});

test("Back leaves a student signed in whom storage still names", async (t) => {
  const browser = await launchBrowser();
  t.after(() => browser.close());
  const page = await browser.newPage();
  await page.goto(`${cluster.origin}/#token=${await cluster.convoy("token", "ada")}`);
  await page.locator("#synthetic a").first().waitFor();
  await page.evaluate(`window.same = true;
    dispatchEvent(new PageTransitionEvent("pageshow", { persisted: true }))`);
  await sleep(1000);
  assert(await page.evaluate("window.same"), "the page was reloaded");
  assert(await page.locator("#synthetic a").first().isVisible());
});

describe("KnownBug", () => {
  test("a plain link leaves an address that signs the next person in", async (t) => {
    const browser = await launchBrowser();
    t.after(() => browser.close());
    const token = await cluster.convoy("token", "ada");
    const ada = await browser.newPage();
    // The browser's history lists each address as it was before any script could change it.
    await ada.addInitScript("window.visited = location.href");
    await ada.goto(`${cluster.origin}/#token=${token}`);
    await ada.locator("#synthetic a").first().waitFor();
    const visited = await ada.evaluate<string>("visited");
    await ada.close();

    const next = await browser.newPage();
    await next.goto(visited);
    await next.locator("#synthetic a").first().click();
    assert.equal(await next.locator("convoy-player").getAttribute("token"), token);
  });
});
