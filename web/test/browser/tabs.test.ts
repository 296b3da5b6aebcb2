import assert from "node:assert/strict";
import { after, before, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { BrowserContext, Page } from "playwright-core";
import { studentOf } from "../../player/claims.js";
import { Cluster } from "./cluster.js";
import { CachingTab } from "./history.js";
import { chromiumOnly, launchBrowser, PATIENCE_MS, until } from "./viewer.js";

const SIGNED_OUT = /^(Open this page from your course|This link leads to)/;

let cluster: Cluster;
before(async () => (cluster = await Cluster.start()));
after(() => cluster?.stop());

async function newDevice(t: TestContext): Promise<BrowserContext> {
  const browser = await launchBrowser();
  t.after(() => browser.close());
  const device = await browser.newContext();
  device.setDefaultTimeout(PATIENCE_MS);
  return device;
}

async function linkFor(student: string, query = "?lecture=3"): Promise<string> {
  return `${cluster.origin}/${query}#token=${cluster.link(await cluster.convoy("token", student))}`;
}

async function openTab(device: BrowserContext, address: string): Promise<Page> {
  const page = await device.newPage();
  await page.goto(address);
  return page;
}

async function expectStudent(page: Page, student: string): Promise<void> {
  await page.locator("#start").waitFor();
  const token = await page.locator("convoy-player").getAttribute("token");
  assert.match(studentOf(token!)!, new RegExp(`"${student}"`));
}

async function expectNobody(page: Page, message = SIGNED_OUT): Promise<void> {
  await page.locator("#message").getByText(message).waitFor();
  assert.equal(await page.locator("convoy-player").count(), 0);
}

test("a link that opens in a new tab keeps its own tab's course", async (t) => {
  const device = await newDevice(t);
  const tabs = [];
  for (const lectures of ["0,3", "0,4", "0,5"]) {
    const token = cluster.link(await cluster.convoy("token", "ada", "--lectures", lectures));
    const page = await openTab(device, `${cluster.origin}/#token=${token}`);
    await page.locator("#synthetic a").first().waitFor();
    tabs.push({ page, token });
  }
  for (const { page, token } of [...tabs, ...tabs]) {
    const link = page.locator("#synthetic a").first();
    const [opened] = await Promise.all([
      device.waitForEvent("page"),
      link.click({ modifiers: ["Control"] }),
    ]);
    assert((await opened.locator("convoy-player").getAttribute("token"))?.startsWith(token));
    await opened.close();
  }
  await expectNobody(await openTab(device, cluster.origin));
});

test("the next student's sign-in ends the last one's in every tab", async (t) => {
  const device = await newDevice(t);
  const [open, left] = [await device.newPage(), await device.newPage()];
  for (const page of [open, left]) {
    await page.goto(await linkFor("ada"));
    await expectStudent(page, "ada");
  }
  await left.goto(`${cluster.origin}/icon.svg`);
  await expectStudent(await openTab(device, await linkFor("bob")), "bob");
  await expectNobody(open);
  await left.goBack();
  await expectNobody(left);
});

test("Sign out stops the lecture, though the page's edge never sends the next page", async (t) => {
  const page = await openTab(await newDevice(t), await linkFor("eve"));
  await page.locator("#start").click();
  await until(page, `document.querySelector("convoy-player").currentTime > 1`);
  // A browser stays on its page after this answer, as it does while there is none.
  await page.route(
    ({ pathname }) => pathname === "/",
    (route) => route.fulfill({ status: 204 }),
  );
  await page.evaluate(`window.last = document.querySelector("convoy-player");
    document.querySelector("#sign-out").click()`);
  assert(await page.evaluate("last.paused && !last.session"));
});

test("the cookie signs nobody in, and a tab that is restored without it is signed out", async (t) => {
  const device = await newDevice(t);
  const page = await openTab(device, await linkFor("ada"));
  await expectStudent(page, "ada");
  const cookies = await device.cookies();
  assert(cookies.length > 0 && cookies.every(({ expires }) => expires < 0));
  const Cookie = cookies.map(({ name, value }) => `${name}=${value}`).join("; ");
  assert.equal((await fetch(`${cluster.origin}/v1/lectures`, { headers: { Cookie } })).status, 401);
  await device.clearCookies();
  await page.reload();
  await expectNobody(page);
});

const RESTORED = "kept.restored";

/** Ada and then Bob sign in in one tab, and Back takes Ada's page from the cache if it is there. */
async function goBackToAda(context: TestContext, script: string): Promise<CachingTab> {
  const tab = await CachingTab.open(context);
  await tab.page.addInitScript(`window.kept = localStorage; ${script};
    addEventListener("pageshow", ({ persisted }) => {
      if (persisted) ${RESTORED} = "yes";
    })`);
  for (const student of ["ada", "bob"]) {
    await tab.page.goto(await linkFor(student, `?${student}`), { waitUntil: "networkidle" });
    await tab.page.locator("#synthetic a").first().waitFor();
  }
  await tab.goTo("?ada");
  return tab;
}

const TOKEN_IN_USE = `document.querySelector("#synthetic a")?.checkVisibility() &&
  (document.querySelector("#synthetic a").click(), document.querySelector("convoy-player").token)`;

test("Back does not bring the last student's sign-in out of the browser's cache", async (t) => {
  const tab = await goBackToAda(t, "delete window.BroadcastChannel");
  await tab.until(RESTORED);
  assert.match(studentOf(String(await tab.until(TOKEN_IN_USE)))!, /bob/);
});

test("nor where a cached page's storage is stale, as after a launch from another site", async (t) => {
  const stale = `const [real, seen] = [sessionStorage, { ...sessionStorage }];
    Object.defineProperty(window, "sessionStorage", { value: {
      getItem: (key) => seen[key] ?? null,
      setItem: (key, value) => real.setItem(key, (seen[key] = value)),
      removeItem: (key) => (delete seen[key], real.removeItem(key)),
    } })`;
  const tab = await goBackToAda(t, stale);
  assert.match(studentOf(String(await tab.until(TOKEN_IN_USE)))!, /bob/);
});

test("nor where all is denied, and the page cannot know who signed in last", async (t) => {
  const denies = `const denied = { get() { throw new DOMException("denied", "SecurityError"); } };
    for (const name of ["sessionStorage", "localStorage", "BroadcastChannel"])
      Object.defineProperty(window, name, denied);
    Object.defineProperty(document, "cookie", { get: () => "", set() {} })`;
  const tab = await goBackToAda(t, denies);
  await tab.until(RESTORED);
  const shown = await tab.until(
    `${TOKEN_IN_USE} || document.querySelector("#message").textContent`,
  );
  assert.match(String(shown), SIGNED_OUT);
});

test("Back leaves a student signed in who is still the latest", async (t) => {
  const browser = await launchBrowser();
  t.after(() => browser.close());
  const page = await browser.newPage();
  await page.goto(`${cluster.origin}/#token=${cluster.link(await cluster.convoy("token", "ada"))}`);
  await page.locator("#synthetic a").first().waitFor();
  await page.evaluate(`window.same = true;
    dispatchEvent(new PageTransitionEvent("pageshow", { persisted: true }))`);
  await sleep(1000);
  assert(await page.evaluate("window.same"), "the page was reloaded");
  assert(await page.locator("#synthetic a").first().isVisible());
});

test("a plain link in the history signs nobody in, and its token is spent", async (t) => {
  const device = await newDevice(t);
  const link = await linkFor("ada");
  const ada = await openTab(device, link);
  await expectStudent(ada, "ada");
  await ada.reload();
  await expectStudent(ada, "ada");
  await ada.close();

  const next = await openTab(device, link);
  await expectNobody(next, /^This link has been used/);
  await next.reload();
  await expectNobody(next);
  const token = link.split("#token=")[1]!;
  await expectNobody(await openTab(device, `${cluster.origin}/#launch=${token}`));
  const headers = { Authorization: `Bearer ${token}` };
  assert.equal((await fetch(`${cluster.origin}/v1/lectures`, { headers })).status, 401);
});

test("one link opens in two tabs, until the next student signs in", async (t) => {
  const device = await newDevice(t);
  const link = (await cluster.convoy("token", "ada", "--link")).replace("#", "?lecture=3#");
  const tabs = await Promise.all([openTab(device, link), openTab(device, link)]);
  for (const tab of [...tabs, await openTab(device, link)]) await expectStudent(tab, "ada");
  await expectStudent(await openTab(device, await linkFor("bob")), "bob");
  await expectNobody(await openTab(device, link), /^This link has been used/);
});

test("a tab's reservation that crosses the other tab's sign-in signs neither out", async (t) => {
  const device = await newDevice(t);
  const link = await linkFor("ada");
  const first = await openTab(device, link);
  await expectStudent(first, "ada");
  await first.evaluate(`document.cookie =
    "convoy-latest=first" + /convoy-latest=(\\d+)/.exec(document.cookie)[1] + "; Secure; SameSite=None"`);
  await expectStudent(await openTab(device, link), "ada");
  await expectStudent(first, "ada");
});

test("a second tab asks again if the first was not yet listening", async (t) => {
  const device = await newDevice(t);
  const link = (await cluster.convoy("token", "ada", "--link")).replace("#", "?lecture=3#");
  await expectStudent(await openTab(device, link), "ada");
  await device.addInitScript(`{
    const post = BroadcastChannel.prototype.postMessage;
    let unheard = 1;
    BroadcastChannel.prototype.postMessage = function (word) {
      if (unheard-- <= 0) post.call(this, word);
    };
  }`);
  await expectStudent(await openTab(device, link), "ada");
});

test("a link that is refused does not leave its student signed in as the last", async (t) => {
  const page = await openTab(await newDevice(t), await linkFor("ada"));
  await expectStudent(page, "ada");
  await page.goto(`${await linkFor("bob", "?lecture=4")}damaged`);
  await expectNobody(page, /^Your sign-in has the wrong signature/);
  await page.reload();
  await expectNobody(page);
});

test("a link opens although its first answer is lost", chromiumOnly("routes"), async (t) => {
  const page = await (await newDevice(t)).newPage();
  await page.route("**/v1/sign-in", (route) => route.fetch().then(() => route.abort()), {
    times: 1,
  });
  await page.goto(await linkFor("ada"));
  await expectStudent(page, "ada");
});

test(
  "a link that was left waiting does not displace the next student",
  chromiumOnly("routes"),
  async (t) => {
    const device = await newDevice(t);
    const ada = await device.newPage();
    await ada.route("**/v1/sign-in", (route) => route.fulfill({ status: 503 }));
    await ada.goto(await linkFor("ada"));
    await expectNobody(ada, /can’t check this link yet/);
    const bob = await openTab(device, await linkFor("bob"));
    await expectStudent(bob, "bob");
    await ada.unrouteAll();
    await expectNobody(ada, /^Somebody else has signed in/);
    await bob.reload();
    await expectStudent(bob, "bob");
  },
);

async function waitingTab(device: BrowserContext, student: string): Promise<Page> {
  const page = await device.newPage();
  await page.route("**/v1/sign-in", (route) => route.fulfill({ status: 503 }));
  await page.goto(await linkFor(student));
  await expectNobody(page, /can’t check this link yet/);
  return page;
}

test("nor does it undo a Sign out", chromiumOnly("routes"), async (t) => {
  const device = await newDevice(t);
  const page = await openTab(device, await linkFor("ada"));
  await expectStudent(page, "ada");
  const waiting = await waitingTab(device, "ada");
  await page.getByRole("button", { name: "Sign out" }).click();
  await expectNobody(page);
  await waiting.unrouteAll();
  await expectNobody(waiting);
});

test("of two links that wait, the later one signs in", chromiumOnly("routes"), async (t) => {
  const device = await newDevice(t);
  const [ada, bob] = [await waitingTab(device, "ada"), await waitingTab(device, "bob")];
  await ada.unrouteAll();
  await expectNobody(ada, /^Somebody else has signed in/);
  await bob.unrouteAll();
  await expectStudent(bob, "bob");
});

test(
  "after Back, Manage lectures is for the course that the page shows",
  chromiumOnly("Back without its cache"),
  async (t) => {
    const page = await (await newDevice(t)).newPage();
    for (const course of ["Algebra", "Biology"]) {
      const token = await cluster.convoy("token", "tess", "--course", course, "--teacher");
      await page.goto(`${cluster.origin}/?${course}#token=${cluster.link(token)}`);
      await page.locator("#manage").waitFor();
    }
    await page.goBack();
    await page.locator("#manage").click();
    await page.locator("#drop").waitFor();
    assert.equal(await page.textContent("h1"), "Algebra");
  },
);

test("a student who is signed out while watching is told so", async (t) => {
  const page = await openTab(await newDevice(t), await linkFor("zoe"));
  await page.locator("#start").click();
  await page.getByText("Details").click();
  await page.getByText("yours alone").waitFor();
  await cluster.convoy("sign-out", "zoe");
  await page.locator("convoy-player").getByText("You have been signed out").first().waitFor();
});

test("Sign out ends the sign-in in every tab, and in their history", async (t) => {
  const device = await newDevice(t);
  const [page, other] = [await device.newPage(), await device.newPage()];
  for (const tab of [page, other]) {
    await tab.goto(await linkFor("ada"));
    await expectStudent(tab, "ada");
  }
  await page.locator("#home").click();
  await page.getByRole("button", { name: "Sign out" }).click();
  for (const tab of [page, other]) await expectNobody(tab);
  await page.goBack();
  await expectNobody(page);
  await page.reload();
  await expectNobody(page);
  await page.goto(await linkFor("ada"));
  await expectStudent(page, "ada");
});

test("a tab that is signed out does not lead the next student to its lecture", async (t) => {
  const device = await newDevice(t);
  const [left, page] = [await device.newPage(), await device.newPage()];
  for (const tab of [left, page]) {
    await tab.goto(await linkFor("ada"));
    await expectStudent(tab, "ada");
  }
  await page.getByRole("button", { name: "Sign out" }).click();
  await expectNobody(left);
  const bob = await openTab(device, await linkFor("bob", ""));
  await bob.locator("#synthetic a").first().waitFor({ state: "attached" });
  assert.equal(new URL(bob.url()).search, "");
});

test("nothing that a tab or its history keeps is of use after Sign out", async (t) => {
  const device = await newDevice(t);
  const page = await openTab(device, await linkFor("ada", "?lecture=3&lang=en"));
  await expectStudent(page, "ada");
  // An earlier entry, or a tab that is at another site, keeps these whatever the page does.
  const kept = await page.evaluate<string[]>("[history.state, ...Object.values(sessionStorage)]");
  const cookies = (await device.cookies()).map(({ value }) => value);
  await page.getByRole("button", { name: "Sign out" }).click();
  await expectNobody(page);
  assert.equal(await page.evaluate("sessionStorage.length"), 0);
  assert((await device.cookies()).every(({ value }) => !cookies.includes(value)));
  assert.equal(kept.length, 2);
  for (const value of kept) {
    const headers = { Authorization: `Bearer ${value}` };
    assert.equal((await fetch(`${cluster.origin}/v1/lectures`, { headers })).status, 401);
  }
  assert(page.url().endsWith("?lang=en"));
});

test(
  "a tab keeps its key in no cookie that a frame's Sign out would miss",
  chromiumOnly("partitions"),
  async (t) => {
    const device = await newDevice(t);
    await expectStudent(await openTab(device, await linkFor("ada")), "ada");
    const cookies = (await device.cookies()).filter(({ name }) => name === "convoy-latest");
    assert.deepEqual(
      cookies.map(({ partitionKey }) => partitionKey),
      [undefined],
    );
  },
);
