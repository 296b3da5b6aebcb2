// Each file that a teacher chooses becomes one lecture, of its own bytes, or keeps a row that says why not.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readdir, readFile, writeFile } from "node:fs/promises";
import { test } from "node:test";
import type { Page, Route } from "playwright-core";
import { cluster, courseWith, holdUp, manage, overviewOf, press, tokenFor } from "./teacher.js";
import { launchFirefox, PATIENCE_MS, until } from "./viewer.js";

const named = (name: string, buffer: Buffer) => ({ name, mimeType: "video/mp4", buffer });
const record = (): Promise<string> => cluster.record(1, "-c:a aac");

/** Its first bytes are stored, in two parts, as when a page was closed. */
async function abandon(course: string, name: string, bytes: Buffer, stored: number): Promise<void> {
  const [studio] = (await (await fetch(`${cluster.origin}/v1/studios`)).json()) as string[];
  const headers = { Authorization: `Bearer ${await tokenFor(course)}`, "Tus-Resumable": "1.0.0" };
  const metadata = `course ${btoa(course)},filename ${btoa(name)}`;
  const made = await fetch(`${studio}/v1/uploads`, {
    method: "POST",
    headers: { ...headers, "Upload-Length": `${bytes.length}`, "Upload-Metadata": metadata },
  });
  for (const [from, to] of [
    [0, 100],
    [100, stored],
  ]) {
    const { status } = await fetch(studio! + made.headers.get("Location"), {
      method: "PATCH",
      headers: {
        ...headers,
        "Upload-Offset": `${from}`,
        "Content-Type": "application/offset+octet-stream",
      },
      body: bytes.subarray(from, to),
    });
    assert.equal(status, 204);
  }
}

async function originalIn(course: string): Promise<Buffer> {
  const { id } = (await overviewOf(course)).uploads.find(({ state }) => state !== "receiving")!;
  const folder = cluster.path(`library/originals/${id}`);
  const parts = (await readdir(folder)).filter((name) => /^\d+$/.test(name)).sort();
  return Buffer.concat(await Promise.all(parts.map((name) => readFile(`${folder}/${name}`))));
}

for (const same of [true, false]) {
  test(`an upload ${same ? "goes on with the same file" : "begins anew if one byte differs"}`, async (t) => {
    const course = await courseWith();
    const padding = randomBytes(1000);
    padding.write("free", padding.writeUInt32BE(padding.length));
    const bytes = Buffer.concat([await readFile(await record()), padding]);
    const stored = bytes.length - 100;
    await abandon(course, "week.mp4", bytes, stored);
    if (!same) bytes[stored - 200]! ^= 1;
    const page = await manage(t, course);
    const sending = page.waitForRequest((request) => request.method() === "PATCH");
    await page.setInputFiles("#file", named("week.mp4", bytes));
    assert.equal((await sending).headers()["upload-offset"], String(same ? stored : 0));
    await page.locator("#lectures li").waitFor();
    assert((await originalIn(course)).equals(bytes));
  });
}

for (const [when, method, size] of [
  ["before its first byte is sent", "POST", 1 << 20],
  ["in a part that has been sent", "PATCH", 65 << 20],
] as const) {
  test(`Firefox completes no upload of a file that changes ${when}`, async (t) => {
    const course = await courseWith();
    const [file, bytes] = [cluster.path(`${course}.mp4`), Buffer.alloc(size)];
    await writeFile(file, bytes);
    const firefox = await launchFirefox();
    t.after(() => firefox.close());
    const page = await firefox.newPage();
    page.setDefaultTimeout(PATIENCE_MS);
    await page.goto(`${cluster.origin}/studio.html#token=${cluster.link(await tokenFor(course))}`);
    await page.locator("#course").waitFor();
    // The page hears the first answer to that method only at goOn().
    await page.evaluate(`{
      const { open } = XMLHttpRequest.prototype;
      XMLHttpRequest.prototype.open = function (method, ...rest) {
        open.call(this, method, ...rest);
        if (method !== "${method}" || window.goOn) return;
        this.addEventListener("load", (event) => {
          event.stopImmediatePropagation();
          window.goOn = () => this.onload();
        });
      };
    } undefined`);
    await page.setInputFiles("#file", file);
    await until(page, "'goOn' in window");
    bytes[size / 2] = 1;
    await writeFile(file, method === "POST" ? [Buffer.from("longer"), bytes] : bytes);
    await page.evaluate("goOn()");
    assert.match(await page.locator("#uploads .failed .state").innerText(), /file has changed/);
    assert.equal((await overviewOf(course)).uploads[0]!.state, "receiving");
  });
}

test("an upload from another page is deleted only after a question", async (t) => {
  const course = await courseWith();
  await abandon(course, "week.mp4", Buffer.alloc(1000), 200);
  const page = await manage(t, course);
  const row = page.locator("#uploads li", { hasText: "Somebody may still be sending it" });
  await row.locator(".discard").click();
  await page.getByText("Delete what has arrived?").waitFor();
  assert.equal((await overviewOf(course)).uploads.length, 1);
  await press(page, "Delete");
  await row.waitFor({ state: "detached" });
  assert.deepEqual((await overviewOf(course)).uploads, []);
});

test("a file is told to be uploaded though the studio is lost after its last byte", async (t) => {
  const page = await manage(t, await courseWith());
  let lost = false;
  await page.route("**/v1/**", async (route) => {
    if (lost) return route.abort();
    lost = route.request().method() === "PATCH";
    await route.continue();
  });
  await page.setInputFiles("#file", await record());
  await page.locator("#outage").getByText("cannot be reached").waitFor();
  await page.getByText("Uploaded, and waiting").waitFor();
  lost = false;
  await page.locator("#lectures li").waitFor();
  await page.locator("#uploads li").waitFor({ state: "detached" });
});

test("an upload that a colleague deletes is told so", async (t) => {
  const course = await courseWith();
  const [ada, tom] = [await manage(t, course, "ada"), await manage(t, course, "tom")];
  const part = new Promise<Route>((resolve) => {
    void ada.route("**/v1/uploads/*", (route) =>
      route.request().method() === "PATCH" ? resolve(route) : route.continue(),
    );
  });
  await ada.setInputFiles("#file", await record());
  const held = await part;
  await tom.reload();
  await press(tom, "Cancel");
  await press(tom, "Delete");
  await tom.locator("#uploads li").waitFor({ state: "detached" });
  await held.abort();
  await ada.getByText("Somebody has deleted this upload").waitFor();
});

test("a refused file keeps its row until that is dismissed", async (t) => {
  const page = await manage(t, await courseWith());
  const good = await readFile(await record());
  await page.setInputFiles("#file", [named("empty.mp4", Buffer.alloc(0)), named("good.mp4", good)]);
  await page.locator("#lectures li").waitFor();
  const row = page.locator("#uploads li", { hasText: "empty.mp4" });
  await row.getByText("This is not a video or sound file").waitFor();
  await row.getByText("Dismiss").click();
  assert.equal(await row.count(), 0);
});

test("files that are chosen together keep their order, whichever is converted first", async (t) => {
  const course = await courseWith();
  const bytes = await readFile(await record());
  const page = await manage(t, course);
  const names = ["01", "02", "03", "04"];
  await page.setInputFiles(
    "#file",
    names.map((name) => named(`${name}.mp4`, bytes)),
  );
  await page.locator("#lectures li").nth(3).waitFor();
  await abandon(course, "05.mp4", bytes, 200);
  await page.reload();
  await page.locator("#course").waitFor();
  for (const name of ["06", "05"]) {
    await page.setInputFiles("#file", named(`${name}.mp4`, bytes));
    await page.locator("#lectures").getByText(name, { exact: true }).waitFor();
  }
  assert.deepEqual(await page.locator("#lectures .name").allTextContents(), [...names, "05", "06"]);
});

test("a file that is chosen offline has a row, and is uploaded once if chosen again", async (t) => {
  const course = await courseWith();
  const [page, file] = [await manage(t, course), await record()];
  await page.context().setOffline(true);
  await page.setInputFiles("#file", file);
  await page.getByText("The connection is lost").waitFor();
  await page.setInputFiles("#file", file);
  assert.equal(await page.locator("#uploads li").count(), 1);
  await page.context().setOffline(false);
  await page.locator("#lectures li").waitFor();
  assert.equal((await overviewOf(course)).uploads.length, 1);
});

test("a lost answer to its creation leaves no second upload", async (t) => {
  const course = await courseWith();
  const page = await manage(t, course);
  await page.route("**/v1/uploads", (route) => route.fetch().then(() => route.abort()), {
    times: 1,
  });
  await page.setInputFiles("#file", await record());
  await page.locator("#lectures li").waitFor();
  assert.equal((await overviewOf(course)).uploads.length, 1);
});

test("many slow uploads leave the page a connection for an edit", async (t) => {
  const page = await manage(t, await courseWith("Old"));
  const tools = await page.context().newCDPSession(page);
  const line = { offline: false, latency: 0, downloadThroughput: -1, uploadThroughput: 20_000 };
  await tools.send("Network.emulateNetworkConditions", line);
  for (let file = 0; file < 8; file++)
    await page.setInputFiles("#file", named(`${file}.mp4`, Buffer.alloc(1 << 20)));
  await page
    .getByText(/Uploading: [1-9]/)
    .first()
    .waitFor();
  await press(page, "Edit");
  await press(page, "Save", "Saved.");
});

/** The teacher stays whenever the browser asks. Returns a second tab, with the students' page. */
async function uploadForEver(page: Page, course: string): Promise<Page> {
  page.on("dialog", (dialog) => void dialog.dismiss());
  await page.click("h1");
  await holdUp(page, "PATCH");
  await page.setInputFiles("#file", await record());
  await page.getByText("Uploading").waitFor();
  const other = await page.context().newPage();
  await other.goto(`${cluster.origin}/#token=${cluster.link(await tokenFor(course))}`);
  return other;
}

test("Sign out ends a tab that is uploading", async (t) => {
  const course = await courseWith();
  const page = await manage(t, course);
  await press(await uploadForEver(page, course), "Sign out");
  await page.getByText("You are not signed in any more").waitFor();
});

test("a teacher who began to leave the page, and stayed, is not signed in again", async (t) => {
  const course = await courseWith();
  const page = await manage(t, course);
  const other = await uploadForEver(page, course);
  await Promise.all([page.waitForEvent("dialog"), page.click("#catalogue", { noWaitAfter: true })]);
  await page.evaluate(() => document.querySelector<HTMLElement>("#uploads .discard")!.click());
  assert.equal(await page.evaluate(() => window.name), "");
  await press(other, "Sign out");
  await page.getByText("You are not signed in any more").waitFor();
});

test("the link to the students' page keeps the sign-in", async (t) => {
  const page = await manage(t, await courseWith());
  await page.click("#catalogue");
  await page.getByRole("button", { name: "Sign out" }).waitFor();
});
