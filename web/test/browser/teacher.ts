// What the tests of the teacher's page share.

import { after, before, type TestContext } from "node:test";
import type { Browser, Page } from "playwright-core";
import type { Overview } from "../../studio/client.js";
import { Cluster } from "./cluster.js";
import { launchChromium, PATIENCE_MS } from "./viewer.js";

export let cluster: Cluster;
let browser: Browser;
let courses = 0;

before(async () => {
  cluster = await Cluster.start([], 1);
  browser = await launchChromium();
});

after(async () => {
  await browser?.close();
  await cluster?.stop();
});

/** A new one, with lectures of those titles. */
export async function courseWith(...titles: string[]): Promise<string> {
  const course = `C${++courses}`;
  for (const title of titles) {
    const id = await cluster.ingest(title, 8, "-c:a aac");
    await cluster.convoy("lectures", "edit", `${id}`, "--course", course);
    await cluster.awaitLecture(`${id}`, "--course", course);
  }
  return course;
}

export function tokenFor(course: string, teacher = `teacher of ${course}`): Promise<string> {
  return cluster.convoy("token", teacher, "--course", course, "--teacher");
}

/** In a browser of its own. */
export async function manage(
  t: TestContext,
  course: string,
  teacher?: string,
  language = "en",
): Promise<Page> {
  const device = await browser.newContext();
  t.after(() => device.close());
  device.setDefaultTimeout(PATIENCE_MS);
  const page = await device.newPage();
  await page.goto(
    `${cluster.origin}/studio.html?lang=${language}#token=${cluster.link(await tokenFor(course, teacher))}`,
  );
  await page.locator("#course").waitFor();
  return page;
}

export async function overviewOf(course: string): Promise<Overview> {
  const [studio] = (await (await fetch(`${cluster.origin}/v1/studios`)).json()) as string[];
  const headers = { Authorization: `Bearer ${await tokenFor(course, `judge of ${course}`)}` };
  const response = await fetch(`${studio}/v1/studio/course?course=${course}`, { headers });
  return (await response.json()) as Overview;
}

export async function press(page: Page, name: string, outcome?: string): Promise<void> {
  await page.getByRole("button", { name, exact: true }).last().click();
  if (outcome) await page.getByText(outcome).filter({ visible: true }).first().waitFor();
}

export async function edit(page: Page, title: string): Promise<void> {
  await page.locator("#lectures li", { hasText: title }).locator(".edit").click();
  await page.locator("#editor:not([aria-busy=true])").waitFor();
}

/** Holds the page's requests of that method back, until the result is called. */
export async function holdUp(page: Page, method: string): Promise<() => void> {
  let release!: () => void;
  const released = new Promise<void>((resolve) => (release = resolve));
  await page.route("**/v1/**", async (route) => {
    if (route.request().method() === method) await released;
    await route.continue();
  });
  return release;
}
