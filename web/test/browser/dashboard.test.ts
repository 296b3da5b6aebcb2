import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import type { Browser, Page } from "playwright-core";
import type { ClusterNode, Moment, Status } from "../../dashboard/api.js";
import { Cluster } from "./cluster.js";
import { launchBrowser } from "./viewer.js";

let cluster: Cluster;
let browser: Browser;
let dashboard: string;

before(async () => {
  cluster = await Cluster.start(["--viewers", "200"]);
  browser = await launchBrowser();
  const { nodes } = JSON.parse(await cluster.convoy("status", "--json")) as {
    nodes: (ClusterNode & { admin_address: string })[];
  };
  dashboard = `http://${nodes.find((node) => node.role === "director")?.admin_address}/`;
});

after(async () => {
  await browser?.close();
  await cluster?.stop();
});

async function signIn(page: Page, ...who: string[]): Promise<void> {
  await page.goto(dashboard);
  await page.getByLabel("Admin token").fill(await cluster.convoy("token", ...who));
  await page.getByRole("button", { name: "Sign in" }).click();
}

test("the printed link signs in once, and no address in the history does again", async () => {
  const first = await browser.newPage();
  await first.goto(cluster.dashboard);
  await first.locator("main").waitFor();
  await first.reload();
  await first.locator("main").waitFor();
  await first.close();
  const token = await cluster.convoy("token", "--admin", "grace");
  for (const address of [cluster.dashboard, `${dashboard}#link=`, `${dashboard}#token=${token}`]) {
    const next = await browser.newPage();
    await next.goto(address);
    await next.locator("#sign-in:visible, main:visible").waitFor();
    assert(await next.locator("main").isHidden(), address);
    await next.close();
  }
});

test("a standby director's link signs in at the elected one, with no token in it", async () => {
  const page = await browser.newPage();
  const elected = new URL(dashboard).host.replace("127.0.0.1", "localhost");
  await page.route("**/v1/admin/status", (route) =>
    route.fulfill({ status: 503, json: { elected } }),
  );
  await signIn(page, "--monitor", "viewer");
  const link = page.getByRole("link", { name: "Open the one at" });
  assert.equal(await link.getAttribute("href"), `http://${elected}/`);
  const [opened] = await Promise.all([page.waitForEvent("popup"), link.click()]);
  await opened.locator("main").waitFor();
  await page.context().close();
});

test("a student's token opens nothing", async () => {
  const page = await browser.newPage();
  await signIn(page, "student");
  await page.getByText("That token is wrong or has expired.").waitFor();
  assert(await page.locator("main").isHidden());
});

for (const [what, token] of Object.entries({
  "odd characters": "“eyJ…”",
  "20,000 characters": "a".repeat(20_000),
})) {
  test(`a token with ${what} leaves the form in place`, async () => {
    const page = await browser.newPage();
    await page.goto(dashboard);
    await page.getByLabel("Admin token").fill(token);
    await page.getByRole("button", { name: "Sign in" }).click();
    await page.getByText("That token is wrong or has expired.").waitFor();
    await page.getByLabel("Admin token").waitFor();
  });
}

test("a link outlasts a failing network, and a reload meanwhile", async () => {
  const page = await browser.newPage();
  const authorization = `Bearer ${await cluster.convoy("token", "--admin", "grace")}`;
  const made = await fetch(`${dashboard}v1/admin/link`, {
    method: "POST",
    headers: { authorization },
    body: await cluster.convoy("token", "--monitor", "viewer"),
  });
  let failing = true;
  await page.route("**/v1/sign-in", (route) => (failing ? route.abort() : route.continue()));
  await page.goto(`${dashboard}#link=${await made.text()}`);
  await page.getByText("This director does not answer. Trying again.").waitFor();
  assert.equal(page.url(), dashboard);
  await page.reload();
  await page.getByText("This director does not answer. Trying again.").waitFor();
  failing = false;
  await page.locator("main").waitFor();
  await page.close();
});

test("a click on a lecture outlasts a refresh", async () => {
  const page = await browser.newPage();
  await signIn(page, "--monitor", "viewer");
  // A trouble that came or went above the table would move the button from under the pointer.
  await page.locator("#lectures").evaluate((rows) => {
    rows.closest("table")!.style.cssText = "position: fixed; top: 0; left: 0; z-index: 1";
  });
  const button = page.locator("#lectures button").first();
  const lecture = await button.textContent();
  await page.locator("#lecture").fill("77");
  await page.keyboard.press("Enter");
  await button.click({ delay: 2500 });
  assert.equal(await page.locator("#lecture").inputValue(), lecture);
});

test("the picture follows the busiest lecture, until the operator chooses one", async () => {
  const page = await browser.newPage();
  let busiest = 11;
  await page.route("**/v1/admin/status", async (route) => {
    const json = (await (await route.fetch()).json()) as Status;
    const lectures = [{ lecture: busiest, speed: 100, receiving: 50, streams: 5, edges: 1 }];
    return route.fulfill({ json: { ...json, lectures } });
  });
  await signIn(page, "--monitor", "viewer");
  await page.waitForRequest("**/streams/11");
  busiest = 12;
  await page.waitForRequest("**/streams/12");
  await page.locator("#lectures button", { hasText: "12" }).click();
  busiest = 13;
  await page.locator("#lectures button", { hasText: "13" }).waitFor();
  assert.equal(await page.locator("#lecture").inputValue(), "12");
  await page.getByLabel("Follow the busiest").check();
  await page.waitForRequest("**/streams/13");
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.close();
});

test("counts start afresh under a new director", async () => {
  const page = await browser.newPage();
  // The first director has counted for longer. The second follows it without a gap.
  let takeover = 0;
  await page.route("**/v1/admin/{status,history}", async (route) => {
    const json = (await (await route.fetch()).json()) as Status | Moment[];
    const aged = (moment: Moment) => ({ ...moment, unsaved: moment.time < takeover ? 1000 : 0 });
    if (Array.isArray(json)) {
      return route.fulfill({ json: json.filter(({ time }) => time >= from()).map(aged) });
    }
    latest = json.totals.time;
    takeover ||= latest + 3;
    return route.fulfill({ json: { ...json, totals: aged(json.totals), history_from: from() } });
  });
  let latest = 0;
  const from = (): number => (latest < takeover ? 0 : takeover);
  await signIn(page, "--monitor", "viewer");
  while (takeover === 0 || latest < takeover + 3) await page.waitForTimeout(100);
  assert.match(await page.locator("#promises").innerText(), /knows only the last [1-4] s/);
  await page.close();
});

test("zones are shown only if there are some, each with what its loss would leave", async () => {
  const page = await browser.newPage();
  await signIn(page, "--monitor", "viewer");
  await page.locator("main").waitFor();
  assert(await page.getByText("If a zone were lost").isHidden());
  const finding = "Stream slots: 500 needed, 400 left.";
  const needs = [
    { of: "edges", needed: 600, left: 1000, finding: "" },
    { of: "slots", needed: 500, left: 400, finding },
  ];
  await page.route("**/v1/admin/status", async (route) => {
    const json = (await (await route.fetch()).json()) as Status;
    json.zones = [{ name: "north", nodes: 5, nodes_up: 4, loss: "short", needs }];
    return route.fulfill({ json });
  });
  await page.locator("#zones .check", { hasText: "short" }).waitFor();
  assert.match(await page.locator("#zones").innerText(), /60(\.0)?% full\. Stream slots: 500/);
  await page.unrouteAll({ behavior: "wait" });
  await page.close();
});

test("a phone shows the lecture's streams, and then each failure at the top", async () => {
  const page = await browser.newPage({ viewport: { width: 360, height: 700 } });
  page.setDefaultTimeout(120_000);
  await signIn(page, "--admin", "operator");
  await page.locator("#lectures button").first().waitFor();
  // The slider learns the lecture's length from its streams.
  await page.locator('#place[max="3600"]').waitFor();
  const root = page.locator("html");
  assert.equal(await root.evaluate(({ scrollWidth, clientWidth }) => scrollWidth - clientWidth), 0);

  await cluster.kill("stream-1");
  await page.locator(".tile.down", { hasText: "stream-1" }).waitFor();

  const troubles = page.getByRole("alert");
  await cluster.kill("store-1");
  await cluster.kill("store-2", "SIGSTOP");
  await cluster.kill("store-3");
  await troubles.getByText("Shard 1 has no quorum").waitFor();
  await cluster.kill("edge-1", "SIGSTOP");
  await cluster.kill("edge-2");
  await troubles.getByText("No edge is ready").waitFor();
  assert((await troubles.boundingBox())!.y < 100);
  assert.equal(await page.locator("#promises .fine").count(), 0);
});
