// The course's search and the transcript's box.

import assert from "node:assert/strict";
import { after, before, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Browser, Page } from "playwright-core";
import { Cluster } from "./cluster.js";
import { launchBrowser } from "./viewer.js";

const COURSE = "BIG-1";
const CUES = ["Die Straße", "und so", "nach Łódź", "<ruby>東<rt>とう</rt></ruby>京"];

let cluster: Cluster;
let browser: Browser;
let lecture: number;

before(async () => {
  cluster = await Cluster.start();
  browser = await launchBrowser();
  const token = await cluster.convoy("token", "ana", "--course", COURSE);
  const cues = CUES.map((text, at) => `\n00:0${at}.000 --> 00:0${at}.900\n${text}\n`);
  for (const title of ["Tema 1", "Tema 2"]) {
    lecture = await cluster.ingest(title, 5, "-an", `WEBVTT\n${cues.join("")}`);
    await cluster.convoy("lectures", "edit", String(lecture), "--course", COURSE);
    const headers = { Authorization: `Bearer ${token}` };
    while (!(await fetch(`${cluster.origin}/v1/lectures/${lecture}`, { headers })).ok)
      await sleep(50);
  }
});

after(async () => {
  await browser?.close();
  await cluster?.stop();
});

async function open(context: TestContext, query: string): Promise<Page> {
  const token = await cluster.convoy("token", "ana", "--course", COURSE);
  const page = await browser.newPage();
  context.after(() => page.close());
  await page.goto(`${cluster.origin}/${query}#token=${cluster.link(token)}`);
  return page;
}

test("a search does not match the code of the student's only course", async (t) => {
  const page = await open(t, "?q=Tema+1");
  await page.getByText("Lectures found").waitFor();
  assert.equal(await page.locator("#lectures li").count(), 1);
});

test("the transcript's box finds what the course's search finds", async (t) => {
  const page = await open(t, `?lecture=${lecture}`);
  await page.locator("#contents").click();
  await page.locator("#transcript").getByText("und so").waitFor();
  const cases = [
    ["strasse lodz", ["0:00 Die Straße", "0:02 nach Łódź"], "Die Straße … nach Łódź"],
    ["東京", ["0:03 東京"], "東京"],
  ] as const;
  for (const [words, lines, moment] of cases) {
    await page.locator("#find").fill(words);
    assert.deepEqual(await page.locator("#transcript li").allTextContents(), lines);
    await page.locator("#search").fill(words);
    await page.locator("#moments a", { hasText: moment }).nth(1).waitFor();
  }
});

test("a filtered transcript marks the current line, or none", async (t) => {
  const page = await open(t, `?lecture=${lecture}`);
  await page.locator("#contents").click();
  await page.locator("#transcript").getByText("und so").waitFor();
  await page.locator("#find").fill("und");
  const marked = page.locator("#transcript [aria-current]");
  const seek = (time: number): Promise<number> =>
    page.evaluate((to) => (document.querySelector("convoy-player")!.currentTime = to), time);
  await seek(1.5);
  await marked.getByText("und so").waitFor();
  await seek(2.5);
  await marked.waitFor({ state: "detached" });
});

test("a result whose lecture was just removed says that it may be gone", async (t) => {
  const gone = String(await cluster.ingest("Withdrawn", 5, "-an"));
  await cluster.convoy("lectures", "edit", gone, "--course", COURSE);
  await cluster.awaitLecture(gone, "--course", COURSE);
  const page = await open(t, "?q=Withdrawn");
  const result = page.locator("#lectures a", { hasText: "Withdrawn" });
  await result.waitFor();
  // The page must not hear of the removal.
  await page.route(/\/v1\/(lectures|moments)\?/, () => undefined);
  await cluster.convoy("lectures", "remove", gone);
  const token = await cluster.convoy("token", "ana", "--course", COURSE);
  const headers = { Authorization: `Bearer ${token}` };
  while ((await fetch(`${cluster.origin}/v1/lectures/${gone}`, { headers })).status !== 403)
    await sleep(50);
  await result.click();
  await page.getByText("This lecture has been removed, or").waitFor();
});
