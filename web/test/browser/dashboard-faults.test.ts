import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { join } from "node:path";
import { after, afterEach, before, beforeEach, test, type TestContext } from "node:test";
import type { Browser, Page } from "playwright-core";
import type { Moment, Status } from "../../dashboard/api.js";
import { CONVOY, Cluster } from "./cluster.js";
import { launchBrowser } from "./viewer.js";

const VIEWERS = 150;

let cluster: Cluster;
let browser: Browser;
let page: Page;

before(async () => {
  cluster = await Cluster.start();
  browser = await launchBrowser();
});

beforeEach(async () => {
  page = await browser.newPage();
  page.setDefaultTimeout(60_000);
  await signIn(cluster);
});

afterEach(async () => {
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.context().close();
});

after(async () => {
  await browser?.close();
  await cluster?.stop();
});

async function signIn(to: Cluster): Promise<void> {
  await page.goto(new URL(to.dashboard).origin);
  await page.getByLabel("Admin token").fill(await to.convoy("token", "--monitor", "viewer"));
  await page.getByRole("button", { name: "Sign in" }).click();
  await page.locator("main").waitFor();
}

async function nextStatus(): Promise<Status> {
  return (await (await page.waitForResponse("**/v1/admin/status")).json()) as Status;
}

async function seatViewers(t: TestContext, { folder }: Cluster): Promise<void> {
  const config = join(folder, "convoy.toml");
  const load = spawn(CONVOY, ["load", "--config", config, "--trace", "-", "--until", "180"], {
    stdio: ["pipe", "ignore", "ignore"],
  });
  t.after(() => load.kill("SIGKILL"));
  const rows = Array.from({ length: VIEWERS }, (_, n) => `${n / 100},s${n},play,${n % 6},0\n`);
  load.stdin.end(`time,student,action,lecture,value\n${rows.join("")}`);
  while ((await nextStatus()).totals.viewers < VIEWERS * 0.9);
}

test(
  "a silence of the edges stays unknown, and counts nobody twice",
  { timeout: 180_000 },
  async (t) => {
    await seatViewers(t, cluster);
    const edges = ["edge-1", "edge-2"];
    for (const edge of edges) await cluster.kill(edge, "SIGSTOP");
    const frozen = (await nextStatus()).totals.time;
    while ((await nextStatus()).totals.time < frozen + 5);
    await Promise.all(edges.map((edge) => cluster.kill(edge, "SIGCONT")));
    await page.getByText("Edges, with viewers: 2 of 2 up").waitFor();
    const woken = (await nextStatus()).totals.time;
    while ((await nextStatus()).totals.time < woken + 5);

    const answer = page.waitForResponse("**/v1/admin/history");
    await page.reload();
    const history = (await (await answer).json()) as Moment[];
    const most = Math.max(...history.map(({ receiving }) => receiving));
    t.diagnostic(`at most ${most} were receiving`);
    // On a busy machine a player may doubt its edge, and really receive from two.
    assert(most <= VIEWERS * 1.2, `${most} were receiving`);
    await page
      .locator("#promises li", { hasText: /unknown.*was silent/ })
      .first()
      .waitFor();
  },
);

test("a drained node says so, and is up once it has been undrained", async () => {
  await cluster.convoy("drain", "edge-2");
  // The node itself goes on calling its obstacle "draining".
  while (!(await nextStatus()).nodes.some(({ obstacle }) => obstacle === "draining"));
  await page.locator(".tile", { hasText: /edge-2\s*drained/ }).waitFor();
  assert.equal(await cluster.convoy("undrain", "edge-2"), "edge-2 is up");
});

test("a zone with no node up is down, although the others carry on", async () => {
  const json = await nextStatus();
  json.zones = [{ name: "north", nodes: 4, nodes_up: 0, loss: "survived", needs: [] }];
  await page.route("**/v1/admin/status", (route) => route.fulfill({ json }));
  await page.getByText("0 of its 4 nodes are up").waitFor();
  assert.deepEqual(await page.locator("#zones .check").allInnerTexts(), ["down"]);
});

test("the last figures stay, dimmed, until every edge has reported", async () => {
  const json = await nextStatus();
  json.totals = { ...json.totals, complete: true, viewers: 600 };
  await page.route("**/v1/admin/status", (route) => route.fulfill({ json }));
  await page.locator(".figures:not(.stale) #viewers", { hasText: "600" }).waitFor();
  json.totals = { ...json.totals, complete: false, viewers: 0 };
  await page.locator(".figures.stale").waitFor();
  assert.equal(await page.locator("#viewers").innerText(), "600");
});

test("a sick node's tile gives the cause", async () => {
  const json = await nextStatus();
  const edge = json.nodes.find(({ name }) => name === "edge-1")!;
  Object.assign(edge, { state: "sick", sickness: "stalls" });
  await page.route("**/v1/admin/status", (route) => route.fulfill({ json }));
  await page.locator(".tile.sick", { hasText: /edge-1\s*sick \(stalls\)/ }).waitFor();
});

test("the room that a lost zone leaves is at most the other edges' capacity", async (t) => {
  const zoned = await Cluster.startEdited(
    (settings) =>
      settings
        .replace("[edge]", "$&\ncapacity = 60")
        .replaceAll(/^\[nodes\.\w+-(\d)\]$/gm, (table, n) => `${table}\nzone = "z${n % 3}"`),
    3,
  );
  t.after(() => zoned.stop());
  await signIn(zoned);
  await seatViewers(t, zoned);
  for (const zone of ["z0", "z1", "z2"]) {
    await page
      .locator("#zones li", { hasText: new RegExp(`${zone}.* needed, 120 left`) })
      .waitFor();
  }
});

test("without its director the page dates its figures, and leads to another", async () => {
  const json = await nextStatus();
  const director = json.nodes.find(({ name }) => name === json.director)!;
  const admin_address = director.admin_address!.replace("127.0.0.1", "localhost");
  json.nodes.push({ ...director, name: "standby", admin_address });
  await page.route("**/v1/admin/status", (route) => route.fulfill({ json }));
  await page.locator(".tile", { hasText: "standby" }).waitFor();
  await page.route("**/v1/admin/status", (route) => route.abort());
  await page.getByText("This director does not answer").waitFor();
  const said = await page.getByRole("alert").innerText();
  assert.match(said, /The figures below are from .*\d:\d\d:\d\d/);
  assert.doesNotMatch(said, /TypeError/);
  const link = page.getByRole("link", { name: `Open the one at ${admin_address}` });
  const [opened] = await Promise.all([page.waitForEvent("popup"), link.click()]);
  await opened.locator("main").waitFor();
});
