// With BUCKET and BUCKET_KEY, the URL of an empty bucket and its key file, the library is there.

import assert from "node:assert/strict";
import type { ChildProcess } from "node:child_process";
import { createPublicKey, type JsonWebKey, verify } from "node:crypto";
import { appendFile, readFile } from "node:fs/promises";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Browser, Frame } from "playwright-core";
import { BARS, Cluster, freePort } from "./cluster.js";
import { DEEP_LINKING, type Link, LTI, Platform } from "./platform.js";
import { startProxy } from "./proxy.js";
import { assertAccessible, plainFrame } from "./study.js";
import { chromiumOnly, FRAMES_IN_ONE_PROCESS, launchBrowser, until, Viewer } from "./viewer.js";

const IN_A_FRAME = chromiumOnly("a click in another site's frame");
const TWO_BATCHES_OF_NOTES_MS = 22_000;
const UPLOAD_BYTES_S = 2 << 20;

let cluster: Cluster;
let platform: Platform;
let proxy: ChildProcess;
let browser: Browser;
let site: string;

async function launch(person: string, link: Link): Promise<[Viewer, Frame]> {
  const viewer = await Viewer.open(browser, platform.pageFor(person, link));
  await viewer.page
    .frameLocator("[name=tool]")
    .locator("main, pre, [data-code]")
    .first()
    .waitFor({ state: "attached" });
  return [viewer, viewer.page.frame("tool")!];
}

async function manage(course: string): Promise<[Viewer, Frame]> {
  const [viewer, frame] = await launch("teacher", { course, teacher: true });
  await frame.getByRole("link", { name: "Manage lectures" }).click();
  await frame.getByText("Upload recordings").waitFor();
  return [viewer, frame];
}

async function press(frame: Frame, name: string, outcome?: string): Promise<void> {
  await frame.getByRole("button", { name, exact: true }).first().click();
  if (outcome) await frame.getByText(outcome).first().waitFor();
}

async function addLecture(title: string, course: string, seconds = 4): Promise<number> {
  const id = await cluster.ingest(title, seconds, "-c:a aac");
  await cluster.convoy("lectures", "edit", `${id}`, "--course", course);
  await cluster.awaitLecture(`${id}`, "--course", course);
  return id;
}

/** Runs in the page. The frames that an edge sends, with any lead-in, until it stops. */
function playOnASocket({
  address,
  token,
  lecture,
  from,
}: {
  address: string;
  token: string;
  lecture: number;
  from?: number;
}) {
  return new Promise<{ ending: string; first: number; end: number }>((resolve) => {
    let [first, end] = [Infinity, 0];
    const socket = new WebSocket(address, ["convoy.v1", `token.${token}`]);
    socket.binaryType = "arraybuffer";
    socket.onopen = () =>
      socket.send(JSON.stringify({ type: "play", request: 1, lecture, frame: from }));
    socket.onclose = () => resolve({ ending: "closed", first, end });
    socket.onmessage = ({ data }: MessageEvent<string | ArrayBuffer>) => {
      if (typeof data !== "string") {
        const header = new DataView(data);
        first = Math.min(first, header.getUint32(4, true));
        end = Math.max(end, header.getUint32(4, true) + header.getUint16(2, true));
        document.body.dataset.flowing = "yes";
        return;
      }
      const { type } = JSON.parse(data) as { type: string };
      if (!["ended", "detached", "refused"].includes(type)) return;
      resolve({ ending: type, first, end });
      socket.close();
    };
  });
}

before(async () => {
  const port = await freePort();
  site = `https://127.0.0.1:${port}/video`;
  platform = new Platform(site);
  const settings = await platform.start();
  const { BUCKET = "", BUCKET_KEY = "" } = process.env;
  cluster = await Cluster.startEdited((text) =>
    text
      .replace("[proxy]", `[proxy]\nurl = "${site}"`)
      .replace("[library]", `[library]\nbucket = "${BUCKET}"\nbucket_key = "${BUCKET_KEY}"`)
      .replace("deployments = []", `deployments = ["1"]`)
      .replace("[platform]", `[platform]\n${settings}`),
  );
  proxy = await startProxy(cluster, port);
  browser = await launchBrowser(FRAMES_IN_ONE_PROCESS);
});

after(async () => {
  await browser?.close();
  proxy?.kill();
  platform?.stop();
  await cluster?.stop();
});

test(
  "a teacher uploads through a lost connection, trims and releases, students play, and a plot shows it",
  IN_A_FRAME,
  async () => {
    const file = await cluster.record(12, "-c:a aac");
    const padding = Buffer.alloc(12 * UPLOAD_BYTES_S);
    padding.write("free", padding.writeUInt32BE(padding.length));
    await appendFile(file, padding);

    const [teacher, frame] = await manage("17");
    const tools = await teacher.page.context().newCDPSession(frame.page());
    const limit = (uploadThroughput: number) =>
      tools.send("Network.emulateNetworkConditions", {
        offline: false,
        uploadThroughput,
        downloadThroughput: -1,
        latency: 0,
      });
    await limit(UPLOAD_BYTES_S);
    await frame.locator("#file").setInputFiles(file);
    await frame.getByText(/Uploading: [1-9]\d%/).waitFor();
    proxy.kill();
    await frame.getByText("The connection is lost").waitFor();
    const resumed = teacher.page.waitForRequest((request) => request.method() === "PATCH");
    await limit(-1);
    proxy = await startProxy(cluster, Number(new URL(site).port));
    assert(Number((await resumed).headers()["upload-offset"]) > 0);
    await frame.locator("#lectures").getByText("Hidden from students").waitFor();
    await assertAccessible(frame);

    await press(frame, "Edit");
    await frame.getByRole("textbox", { name: "Title" }).fill("<b>Eigenvalues</b>");
    await press(frame, "Save", "Saved.");
    await frame.getByRole("textbox", { name: "Start" }).fill("0:03");
    await frame.getByRole("textbox", { name: "End" }).fill("0:07");
    await press(frame, "Save trim", "Students now get 0:04 to 0:07.");
    await assertAccessible(frame);
    await press(frame, "← All lectures");

    const [student, page] = await launch("student", { course: "17" });
    await page.getByText("There are no recordings").waitFor();
    await press(frame, "Release now", "Students can watch it now.");
    const card = page.getByText("<b>Eigenvalues</b>");
    for (; !(await card.isVisible()); await sleep(500)) {
      await page.evaluate(() => document.dispatchEvent(new Event("visibilitychange")));
    }
    await card.click();
    await page.waitForFunction(() => painted.at(-1)?.frame === 174);
    const shown = await page.evaluate(() => painted);
    assert.equal(shown[0]!.frame, 100);
    assert.deepEqual(
      shown.map(({ pixels }) => pixels),
      shown.map(({ frame: number }) => number),
    );

    const classmates = [student];
    await press(frame, "Edit", "These figures appear once five students");
    // Figures that were read in the middle of the fifth viewing would not change by its rest.
    await press(frame, "← All lectures");
    for (const name of ["bea", "cy", "di", "eve"]) {
      const [classmate, theirs] = await launch(name, { course: "17" });
      await theirs.getByText("<b>Eigenvalues</b>").click();
      await theirs.waitForFunction(() => painted.at(-1)?.frame === 174);
      classmates.push(classmate);
    }
    await sleep(TWO_BATCHES_OF_NOTES_MS);
    await press(frame, "Edit");
    await frame.getByText("reached the end: 5.").waitFor({ timeout: 120_000 });
    await frame.locator("#watched").getByText("most: 5, at 0:04").waitFor();
    assert((await frame.locator("#watched path").boundingBox())!.height > 50);
    await assertAccessible(frame);
    const download = teacher.page.waitForEvent("download");
    await press(frame, "Download as CSV");
    assert.equal(
      await readFile(await (await download).path(), "utf8"),
      "from_s,to_s,watched,rewound,left\n0,5,5.000,0,0\n5,10,5.000,0,5\n10,12,,,\n",
    );
    assert.match(await cluster.convoy("viewings", "student"), /edge-\d.* s of 21\dp/);
    await cluster.convoy("positions", "erase", "student");
    assert.match(await cluster.convoy("viewings", "student"), /No viewing/);
    await Promise.all([teacher, ...classmates].map((each) => each.close()));
  },
);

test(
  "a teacher orders, schedules, captions, removes and restores lectures",
  IN_A_FRAME,
  async () => {
    await addLecture("First", "20");
    const id = await addLecture("Second", "20");
    const [teacher, frame] = await manage("20");
    await press(frame, "Move down");
    await frame.locator("#lectures li").first().getByText("Second").waitFor();
    await press(frame, "Edit");
    await frame.getByRole("textbox", { name: "Chapters" }).fill("0:00 One\nsoon Two");
    await press(frame, "Save chapters", "Write a time such as");
    await frame.getByRole("textbox", { name: "Chapters" }).fill("0:02 Two\n0:00 One");
    await press(frame, "Save chapters", "Saved.");
    await frame.getByLabel("Time of release").fill("2099-02-01T12:00");
    await press(frame, "Save release");
    const buffer = Buffer.from("1\n00:00:01,000 --> 00:00:02,000\nHello\n");
    await frame
      .getByLabel("Caption file")
      .setInputFiles({ name: "a.srt", mimeType: "text/plain", buffer });
    await press(frame, "Add captions", "English (en)");
    await press(frame, "Remove lecture", "You can restore it until");
    await press(frame, "Restore", "The lecture is back.");
    const { lectures } = JSON.parse(await cluster.convoy("lectures", "--json")) as {
      lectures: Record<string, unknown>[];
    };
    const { chapters, release, captions } = lectures.find((each) => each.id === id)!;
    assert.deepEqual(chapters, [
      { frame: 0, title: "One" },
      { frame: 50, title: "Two" },
    ]);
    assert.equal(Date.parse(release as string), Date.parse("2099-02-01T12:00"));
    assert.deepEqual(captions, { language: "en" });
    await teacher.close();
  },
);

test(
  "a trim stops a stream that is running, and no new one has what it removes",
  IN_A_FRAME,
  async () => {
    const lecture = await addLecture("Long", "25", 60);
    const [teacher, frame] = await manage("25");
    await press(frame, "Edit");
    await frame.getByRole("textbox", { name: "Start" }).fill("0:55");
    await frame.getByRole("textbox", { name: "End" }).fill("0:57");
    const address = `${site.replace("https", "wss")}/v1/watch`;
    const token = await cluster.convoy("token", "student", "--course", "25");
    // Some nodes hear of a change a moment after others.
    const play = async (from?: number, tries = 20): ReturnType<typeof playOnASocket> => {
      const got = await frame.evaluate(playOnASocket, { address, token, lecture, from });
      return got.ending === "refused" && tries > 0
        ? sleep(500).then(() => play(from, tries - 1))
        : got;
    };
    const running = play(0);
    await frame.waitForFunction(() => document.body.dataset.flowing);
    await press(frame, "Save trim", "Students now get 0:56 to 0:57.");
    assert.equal((await running).ending, "detached");
    for (const from of [undefined, 0, 1399, 1410]) {
      assert.deepEqual(await play(from), { ending: "ended", first: 1400, end: 1425 });
    }
    assert.equal((await play(1450)).end, 0);
    await teacher.close();
  },
);

test(
  "a teacher allows downloads, and a trimmed lecture's HLS keeps its times",
  IN_A_FRAME,
  async () => {
    await addLecture("To keep", "27", 8);
    const [teacher, frame] = await manage("27");
    await press(frame, "Edit");
    await frame.getByRole("textbox", { name: "Start" }).fill("0:04");
    await press(frame, "Save trim", "Students now get 0:04");
    await frame.getByLabel("Students may download it").check();
    await press(frame, "Save downloads", "Saved.");
    await until(
      frame,
      "player.session?.describeAnew().then(() => player.session.lecture.download_bytes)",
    );
    await frame.evaluate(
      `window.VideoDecoder = undefined; player.parentNode.replaceChildren(player.cloneNode())`,
    );
    // The other edge may not have heard yet that downloads are allowed.
    await until(frame, "player.play().then(() => true, () => false)");
    await until(frame, `(${plainFrame.toString()})(${BARS}) >= 198 && player.currentTime >= 8`);
    await teacher.close();
  },
);

test("a copied course takes over, and its old links work", IN_A_FRAME, async () => {
  const lecture = await addLecture("Last term", "30");
  await (await manage("30"))[0].close();
  const [teacher, frame] = await manage("31");
  await frame.locator('#others [data-row="30"] button').click();
  await frame.getByRole("dialog").getByText("Take them over").click();
  await frame.locator("#lectures").getByText("Last term").waitFor();
  await cluster.awaitLecture(`${lecture}`, "--course", "31");
  const [student, page] = await launch("student", { course: "31", lecture });
  await page.locator("#start").click();
  await page.waitForFunction(() => painted.length > 10);
  await Promise.all([teacher.close(), student.close()]);
});

test("Manage lectures keeps the launch's language", IN_A_FRAME, async () => {
  const [teacher, frame] = await launch("teacher", { course: "38", teacher: true, locale: "es" });
  await frame.getByRole("link", { name: "Gestionar clases" }).click();
  await frame.locator("#drop").waitFor();
  assert.equal(await frame.getAttribute("html", "lang"), "es");
  await teacher.close();
});

test("a teacher who chose to stay for an upload can pick again", IN_A_FRAME, async () => {
  await addLecture("Picked later", "39");
  const link = { course: "39", messageType: "LtiDeepLinkingRequest", teacher: true };
  const [teacher, frame] = await launch("teacher", link);
  const { page } = teacher;
  await frame.locator("#lectures .pick").waitFor();
  // It is never answered, so the upload stays under way.
  await page.route("**/v1/uploads**", () => undefined);
  const file = { name: "next.mp4", mimeType: "video/mp4", buffer: Buffer.from("a recording") };
  await Promise.all([page.waitForRequest("**/v1/uploads**"), frame.setInputFiles("#file", file)]);
  let picks = 0;
  page.on("request", (request) => void (request.url().endsWith("/lti/pick") && picks++));
  const choose = async (answer: "dismiss" | "accept"): Promise<void> => {
    const asked = page.waitForEvent("dialog").then((dialog) => dialog[answer]());
    await frame.click("#lectures .pick", { noWaitAfter: true });
    await asked;
  };
  await choose("dismiss");
  // The second half of a double click is no new choice, as some frames leave without asking.
  for (const half of ["down", "up"] as const) await page.mouse[half]({ clickCount: 2 });
  for (let looks = 0; looks < 2; looks++) await page.waitForRequest("**/studio/course?*");
  assert.equal(picks, 1);
  await choose("accept");
  await frame.getByText("JWT=").waitFor();
  await teacher.close();
});

test(
  "Deep Linking gives the platform a signed link to what a teacher picks",
  IN_A_FRAME,
  async () => {
    const lecture = await addLecture("Picked", "40");
    const link = { course: "40", messageType: "LtiDeepLinkingRequest", locale: "pt-BR" };
    const [student, refusal] = await launch("student", link);
    assert(refusal.url().endsWith("/lti/launch"));
    const [teacher, frame] = await launch("teacher", { ...link, teacher: true });
    const picking = teacher.page.waitForRequest("**/lti/pick");
    let picks = 0;
    teacher.page.on("request", (request) => void (request.url().endsWith("/lti/pick") && picks++));
    // The platform is slow to take the answer: the page has looked again after both presses.
    let looks = 0;
    await frame.locator("#lectures .pick").waitFor();
    const bothDone = teacher.page.waitForRequest(
      (request) => picks > 0 && request.url().includes("/studio/course") && ++looks === 2,
    );
    await teacher.page.route("**", async (route) => {
      if (route.request().postData()?.startsWith("JWT=")) await bothDone;
      await route.continue();
    });
    await frame.getByRole("button", { name: "Escolher" }).dblclick();
    await frame.getByText("JWT=").waitFor();
    assert.equal(picks, 1);
    const [header, claims, signature] = (await frame.innerText("body"))
      .slice("JWT=".length)
      .split(".");
    const { request } = teacher.page;
    const { keys } = (await (await request.get(`${site}/lti/keys`)).json()) as {
      keys: JsonWebKey[];
    };
    assert.equal(keys[0]!.d, undefined);
    const key = createPublicKey({ key: keys[0]!, format: "jwk" });
    assert(
      verify(
        "sha256",
        Buffer.from(`${header}.${claims}`),
        key,
        Buffer.from(signature!, "base64url"),
      ),
    );
    const answer = JSON.parse(Buffer.from(claims!, "base64url").toString()) as Record<
      string,
      unknown
    >;
    assert.deepEqual(
      [
        answer.iss,
        answer[`${LTI}message_type`],
        answer[`${LTI}deployment_id`],
        answer[`${DEEP_LINKING}data`],
      ],
      ["convoy-tool", "LtiDeepLinkingResponse", "1", "opaque"],
    );
    assert.deepEqual(answer[`${DEEP_LINKING}content_items`], [
      {
        type: "ltiResourceLink",
        title: "Picked",
        url: `${site}/lti/launch?lecture=${lecture}`,
        custom: { lecture: `${lecture}` },
      },
    ]);

    const [data, headers] = [(await picking).postData()!, (await picking).headers()];
    const another = await cluster.convoy("token", "another", "--course", "40", "--teacher");
    for (const options of [
      { data, headers: { authorization: `Bearer ${another}` } },
      { data: data.replace("~", "~A"), headers },
    ]) {
      assert.equal((await request.post(`${site}/lti/pick`, options)).status(), 401);
    }
    await Promise.all([teacher.close(), student.close()]);
  },
);
