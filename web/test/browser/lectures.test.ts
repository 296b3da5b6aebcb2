import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { cp, writeFile } from "node:fs/promises";
import { after, before, test, type TestContext } from "node:test";
import type { Browser } from "playwright-core";
import type { Status } from "../../dashboard/api.js";
import { Cluster } from "./cluster.js";
import { launchBrowser, type PageOptions, Viewer } from "./viewer.js";

let cluster: Cluster;
let browser: Browser;
let students = 0;

before(async () => {
  cluster = await Cluster.start();
  browser = await launchBrowser();
  await cp("../tests/adapters/media/format-1", cluster.path("library"), { recursive: true });
});

after(async () => {
  await browser?.close();
  await cluster?.stop();
});

/** Once the edge gives a description that `holds`. */
async function open(
  context: TestContext,
  id: number | string,
  holds = /id/,
  options?: PageOptions,
): Promise<Viewer> {
  const token = await cluster.convoy("token", `student-${++students}`);
  const headers = { Authorization: `Bearer ${token}` };
  while (
    !holds.test(await (await fetch(`${cluster.origin}/v1/lectures/${id}`, { headers })).text())
  ) {
    await new Promise((resolve) => setTimeout(resolve, 100));
  }
  const attributes = `lecture="${id}" token="${token}"`;
  const viewer = await Viewer.openEmbedded(browser, cluster.origin, attributes, options);
  context.after(() => viewer.close());
  return viewer;
}

function record(name: string, picture: string, ...options: string[]): string {
  const file = cluster.path(name);
  execFileSync("ffmpeg", ["-v", "error", "-f", "lavfi", "-i", picture, ...options, file]);
  return file;
}

/** All that turns the dashboard red, apart from a slow machine. */
async function faults(): Promise<unknown> {
  const { troubles, totals } = JSON.parse(await cluster.convoy("status", "--json")) as Status;
  const { interrupted, recovered, refused, unsaved } = totals;
  return { troubles, interrupted, recovered, refused, unsaved };
}

async function assertColour(viewer: Viewer, wanted: number[]): Promise<void> {
  const seen = await viewer.page.evaluate(() => {
    const dot = new OffscreenCanvas(1, 1).getContext("2d")!;
    dot.drawImage(player.shadowRoot!.querySelector("canvas")!, 0, 0, 1, 1);
    return [...dot.getImageData(0, 0, 1, 1).data];
  });
  assert(
    wanted.every((level, at) => Math.abs(level - seen[at]!) <= 8),
    seen.join(),
  );
}

test("a lecture that release 0.2.0 ingested plays to its end, with its captions", async (t) => {
  const viewer = await open(t, 100_000, /Álgebra/);
  await viewer.play();
  await viewer.page.getByText("Hola").waitFor();
  await viewer.until(() => painted.at(-1)?.frame === 59);
  assert.deepEqual(await viewer.runStarts(false), [0]);
});

test("a wide gamut is shown in its colours, and captions that came later in their direction", async (t) => {
  const p3 = "zscale=pin=709:tin=709:p=smpte432:t=709:m=709:r=tv,format=yuv420p";
  const marks = "-colorspace bt709 -color_trc bt709 -color_primaries smpte432".split(" ");
  const picture = `color=0x20A040:s=320x180:d=20,format=gbrp,${p3}`;
  const id = await cluster.convoy("ingest", record("p3.mov", picture, ...marks));
  for (const [language, text] of Object.entries({ en: "if x < 3", he: "השפה Python קלה." })) {
    await writeFile(cluster.path("cues.srt"), `1\n00:00:00,000 --> 00:00:20,000\n${text}\n`);
    const options = ["--captions", cluster.path("cues.srt"), "--language", language];
    await cluster.convoy("lectures", "edit", id, ...options);
  }
  const viewer = await open(t, id, /"he"/);
  await viewer.play();
  await assertColour(viewer, [32, 160, 64]);
  await viewer.page.getByText("if x < 3").waitFor();
  await viewer.page.locator("#language").selectOption("he", { force: true });
  const [first, last] = await viewer.page.getByText("Python").evaluate((line) =>
    [0, line.textContent!.length - 1].map((at) => {
      const letter = new Range();
      letter.setStart(line.firstChild!, at);
      letter.setEnd(line.firstChild!, at + 1);
      return letter.getBoundingClientRect().x;
    }),
  );
  assert(first! > last!);
});

test("a replaced recording is offered, and never spliced onto the old one", async (t) => {
  const id = await cluster.convoy("ingest", record("old.mp4", "color=red:s=160x90:d=120"));
  const newer = record("new.mp4", "color=blue:s=96x96:d=60");
  const viewer = await open(t, id, /recording/);
  await viewer.play();
  const known = await faults();
  await cluster.convoy("lectures", "replace", id, newer);
  await viewer.page.getByRole("status").getByText("has a new recording").waitFor();
  await assertColour(viewer, [255, 0, 0]);
  // Nothing has failed, for the student or for the operator.
  await viewer.until(() => player.diagnostics?.saved === player.currentTime);
  await viewer.page.waitForTimeout(3500);
  assert(await viewer.page.getByText("isn’t being saved").isHidden());
  assert.deepEqual(await faults(), known);
  await viewer.page.getByRole("button", { name: "Play it" }).click();
  await viewer.watch(10);
  await assertColour(viewer, [0, 0, 255]);
  assert.equal(await viewer.page.evaluate(() => player.duration), 60);
  assert((await viewer.runStarts(false)).filter((frame) => frame === 0).length === 1);
});

test("a removed lecture says so, and is no fault of the cluster's", async (t) => {
  const id = await cluster.convoy("ingest", record("gone.mp4", "color=red:s=160x90:d=120"));
  const viewer = await open(t, id, /recording/);
  await viewer.play();
  const known = await faults();
  await cluster.convoy("lectures", "remove", id);
  await viewer.page.getByRole("status").getByText("isn’t available").waitFor();
  await viewer.page.waitForTimeout(3500);
  assert(await viewer.page.getByText("isn’t being saved").isHidden());
  assert.deepEqual(await faults(), known);
});

for (const [change, words] of [
  ["remove", "isn’t available"],
  ["replace", "has a new recording"],
] as const) {
  test(`a page that has not played tells of a \`${change}\` at the first scrub`, async (t) => {
    const file = record(`${change}.mp4`, "color=red:s=160x90:d=30");
    const id = await cluster.convoy("ingest", file);
    const viewer = await open(t, id, /recording/);
    await viewer.until(() => player.duration > 0);
    const other = change === "replace" ? [record("other.mp4", "color=blue:s=96x96:d=40")] : [];
    await cluster.convoy("lectures", change, id, ...other);
    // Until its edge has heard of the change, each scrub brings a picture.
    const said = viewer.page.getByRole("status").getByText(words);
    for (let second = 0; await said.isHidden(); second++) {
      assert(second < 29, "nothing was said");
      await viewer.page.evaluate((time) => (player.currentTime = time), second);
      await viewer.page.waitForTimeout(1000);
    }
  });
}

test("a release that is put off under an open page is waited for", async (t) => {
  const id = await cluster.convoy("ingest", record("late.mp4", "color=red:s=160x90:d=120"));
  const viewer = await open(t, id, /recording/);
  await viewer.until(() => player.duration > 0);
  await cluster.convoy("lectures", "edit", id, "--release", "2099-01-01T12:00Z");
  await open(t, id, /opens/);
  await viewer.page.locator("#start").click();
  await viewer.page.getByRole("status").getByText("This lecture opens on").waitFor();
});

test("captions that were removed under an open page leave its menu", async (t) => {
  const id = await cluster.convoy("ingest", record("three.mp4", "color=red:s=160x90:d=120"));
  for (const language of ["en", "de", "fr"]) {
    await writeFile(cluster.path("cues.srt"), `1\n00:00:00,000 --> 00:02:00,000\nIn ${language}\n`);
    const options = ["--captions", cluster.path("cues.srt"), "--language", language];
    await cluster.convoy("lectures", "edit", id, ...options);
  }
  const viewer = await open(t, id, /"fr"/);
  await viewer.play();
  await cluster.convoy("lectures", "edit", id, "--remove-captions", "de");
  await open(t, id, /^(?!.*"de")/);
  await viewer.page.locator("#language").selectOption("de", { force: true });
  await viewer.page.locator("#language [value=de]").waitFor({ state: "detached" });
  await viewer.page.getByText("In en").waitFor();
  assert(await viewer.page.getByText("Trying again").isHidden());
});

test("captions that were corrected under an open page show when the student returns to it", async (t) => {
  const id = await cluster.convoy("ingest", record("slip.mp4", "color=red:s=160x90:d=120"));
  const caption = async (words: string, title: string): Promise<void> => {
    await writeFile(cluster.path("cues.srt"), `1\n00:00:00,000 --> 00:02:00,000\n${words}\n`);
    const options = ["--captions", cluster.path("cues.srt"), "--language", "en", "--title", title];
    await cluster.convoy("lectures", "edit", id, ...options);
  };
  await caption("On Monday", "First");
  const viewer = await open(t, id, /First/);
  await viewer.play();
  await viewer.page.locator("#captions", { hasText: "On Monday" }).waitFor();
  await caption("On Friday", "Second");
  await open(t, id, /Second/);
  await viewer.page.evaluate(() => document.dispatchEvent(new Event("visibilitychange")));
  await viewer.page.locator("#captions", { hasText: "On Friday" }).waitFor();
});

test("an open lecture's heading follows an edit when the student returns to the tab", async (t) => {
  const file = record("titled.mp4", "color=red:s=160x90:d=5");
  const id = await cluster.convoy("ingest", file, "--title", "Before");
  await cluster.awaitLecture(id);
  const token = await cluster.convoy("token", "returning");
  const viewer = await Viewer.open(
    browser,
    `${cluster.origin}/?lecture=${id}#token=${cluster.link(token)}`,
  );
  t.after(() => viewer.close());
  await viewer.page.getByRole("heading", { name: "Before" }).waitFor();
  await cluster.convoy("lectures", "edit", id, "--title", "After");
  await open(t, id, /After/);
  await viewer.page.evaluate(() => document.dispatchEvent(new Event("visibilitychange")));
  await viewer.page.getByRole("heading", { name: "After" }).waitFor();
  await viewer.page.getByRole("region", { name: "Player: After" }).waitFor();
  assert.equal(await viewer.page.title(), "After");
});

test("a page that came early offers Play at the release, whatever its own clock says", async (t) => {
  const id = await cluster.convoy(
    "ingest",
    record("premiere.mp4", "color=red:s=160x90:d=5"),
    "--release",
    "2099-01-01T12:00Z",
  );
  const release = 1000 * Math.ceil(Date.now() / 1000 + 6);
  const time = new Date(release).toISOString().replace(".000", "");
  await cluster.convoy("lectures", "edit", id, "--release", time);
  const viewer = await open(t, id, new RegExp(time), { script: "Date.now = () => 0" });
  await viewer.page.getByRole("status").getByText("This lecture opens on").waitFor();
  const asked: string[] = [];
  viewer.page.on("request", (request) => asked.push(request.url()));
  await viewer.page.locator("#start").waitFor();
  t.diagnostic(`offered ${Date.now() - release} ms after the release`);
  assert(Date.now() >= release && Date.now() < release + 2000);
  assert.deepEqual(asked, []);
  await viewer.play();
  await assertColour(viewer, [255, 0, 0]);
});

test("a teacher plays a lecture before its release, and its card follows an edit", async (t) => {
  const file = record("draft.mp4", "color=red:s=160x90:d=5");
  const description = ["--title", "Draft", "--course", "21", "--course", "22"];
  const id = await cluster.convoy("ingest", file, ...description, "--release", "2099-01-01T12:00Z");
  const token = await cluster.convoy("token", "tom", "--course", "22", "--preview");
  const viewer = await Viewer.open(browser, `${cluster.origin}/#token=${cluster.link(token)}`);
  t.after(() => viewer.close());
  await viewer.page.getByText("No sound · Opens for students on").waitFor();
  await cluster.convoy("lectures", "edit", id, "--title", "Final");
  await viewer.page.locator("#lectures").getByText("Final").click();
  await viewer.watch(10);
  assert.equal(await viewer.page.locator("#lectures li").count(), 1);
});

test("a lecture is closed until its release", async (t) => {
  const file = record("soon.mp4", "color=red:s=160x90:d=5");
  const id = await cluster.convoy("ingest", file, "--release", "2099-01-01T12:00Z");
  const early = await open(t, id, /opens/);
  await early.page.getByRole("status").getByText("This lecture opens on").waitFor();
  await cluster.convoy("lectures", "edit", id, "--release", "now");
  await (await open(t, id, /recording/)).play();
});
