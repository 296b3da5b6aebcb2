import assert from "node:assert/strict";
import type { ChildProcess } from "node:child_process";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Browser, Frame } from "playwright-core";
import { studentOf } from "../../player/claims.js";
import { Cluster, freePort } from "./cluster.js";
import { CachingTab } from "./history.js";
import { type Link, Platform } from "./platform.js";
import { startProxy } from "./proxy.js";
import { chromiumOnly, FRAMES_IN_ONE_PROCESS, launchBrowser, Viewer } from "./viewer.js";

let cluster: Cluster;
let platform: Platform;
let proxy: ChildProcess;
let browser: Browser;
let site: string;
let algebra: number;
let history: number;
let exam: number;

async function addLecture(title: string, course: string, ...more: string[]): Promise<number> {
  const id = await cluster.ingest(title, 30, "-c:a aac");
  await cluster.convoy("lectures", "edit", `${id}`, "--course", course, ...more);
  return id;
}

/** Returns the tool's frame once the launch has ended, in the catalogue or in a refusal. */
async function launch(student: string, link: Link, device?: Viewer): Promise<[Viewer, Frame]> {
  const viewer = device ?? (await Viewer.open(browser, "about:blank"));
  await viewer.page.goto(platform.pageFor(student, link));
  await viewer.page
    .frameLocator("[name=tool]")
    .locator("#search, pre, [data-code]")
    .first()
    .waitFor({ state: "attached" });
  return [viewer, viewer.page.frame("tool")!];
}

async function until(frame: Frame, holds: () => unknown): Promise<void> {
  for (let left = 2400; !(await frame.evaluate(holds)); await sleep(50)) {
    assert(--left > 0, `never true: ${holds.toString()}`);
  }
}

before(async () => {
  const port = await freePort();
  site = `https://127.0.0.1:${port}/video`;
  platform = new Platform(site);
  const settings = await platform.start();
  cluster = await Cluster.startEdited((text) =>
    text
      .replace("[proxy]", `[proxy]\nurl = "${site}"`)
      .replace("deployments = []", `deployments = ["1"]`)
      .replace("[platform]", `[platform]\n${settings}`),
  );
  proxy = await startProxy(cluster, port);
  exam = await addLecture("Exam", "17", "--release", "2099-01-01T00:00:00Z");
  await cluster.convoy(
    "lectures",
    "edit",
    `${exam}`,
    ...["--add-course", "16", "--in-course", "16", "--release", "now"],
  );
  algebra = await addLecture("Algebra", "17");
  history = await addLecture("History", "18");
  browser = await launchBrowser(FRAMES_IN_ONE_PROCESS);
});

after(async () => {
  await browser?.close();
  proxy?.kill();
  platform?.stop();
  await cluster?.stop();
});

test(
  "a launch in a course page's frame plays through one address, and resumes",
  chromiumOnly("a click in another site's frame"),
  async () => {
    const [viewer, frame] = await launch("ada", { course: "17", lecture: algebra });
    await frame.locator("convoy-player").waitFor({ state: "attached" });
    assert.equal(frame.url(), `${site}/?lecture=${algebra}`);
    await frame.locator("#start").click();
    await until(frame, () => painted.length > 50);
    const edge = (await frame.evaluate(() => player.diagnostics?.edge))!;
    assert(`https://${edge}`.startsWith(`${site}/edges/`), edge);

    await cluster.kill(edge.split("/").at(-1)!);
    await until(frame, () => painted.length > 200);
    assert.notEqual(await frame.evaluate(() => player.diagnostics?.edge), edge);
    assert(await frame.evaluate(() => painted.every((seen, index) => seen.pixels === index)));
    await frame.evaluate(() => player.pause());
    await until(frame, () => player.diagnostics?.saved === player.currentTime);
    const place = await frame.evaluate(() => Math.round(player.currentTime * 25));
    await viewer.close();

    const [again, other] = await launch("ada", { course: "17", query: `?lecture=${algebra}` });
    await other.locator("#start").click();
    await until(other, () => painted.length > 0);
    assert.equal(await other.evaluate(() => painted[0]?.frame), place);
    await again.close();
  },
);

const DENIES_STORAGE = `Object.defineProperty(window, "sessionStorage", {
  get() { throw new DOMException("denied", "SecurityError"); },
})`;

for (const [tab, setUp] of Object.entries({
  "a tab": "",
  "a tab with no storage": DENIES_STORAGE,
})) {
  test(`a launch in ${tab} leaves no address that signs the next person in`, async (t) => {
    // The browser's history lists each address as it was before any script could change it.
    const script = `${setUp};
 if (location.href.startsWith("${site}/"))
    localStorage.visited = (localStorage.visited ?? "") + " " + location.href`;
    const viewer = await Viewer.open(browser, "about:blank", { script });
    t.after(() => viewer.close());
    const { page } = viewer;
    for (const student of ["kim", "lee"]) {
      // The last student signs out of the platform.
      await page.context().clearCookies();
      const link = { course: "17", lecture: algebra, newWindow: true };
      await page.goto(platform.pageFor(student, link), { waitUntil: "commit" });
      await page.locator("#start").waitFor();
      const token = (await page.locator("convoy-player").getAttribute("token"))!;
      assert(studentOf(token)?.includes(student));
      assert.equal(page.url(), `${site}/?lecture=${algebra}`);
    }
    const visited = (await page.evaluate<string>("localStorage.visited")).trim().split(" ");
    const next = await Viewer.open(browser, "about:blank");
    t.after(() => next.close());
    for (const address of visited.filter((each) => !each.includes("/lti/"))) {
      await next.page.goto("about:blank");
      await next.page.goto(address);
      await next.page
        .getByText(/Open the lectures from your course|Algebra/)
        .first()
        .waitFor();
      assert.equal(await next.page.locator("convoy-player").count(), 0, address);
    }
  });
}

/** Returns the token. The last student has signed out of the platform. */
async function launchIn(tab: CachingTab, student: string, link: Link): Promise<string> {
  await tab.page.context().clearCookies({ domain: "localhost" });
  await tab.page.goto(platform.pageFor(student, { ...link, newWindow: true }), {
    waitUntil: "commit",
  });
  await tab.page.locator("#start").waitFor();
  return tab.signIn();
}

test("Back past another page of the site is not signed in as the last student", async (t) => {
  const tab = await CachingTab.open(t);
  await launchIn(tab, "ada", { course: "17", lecture: algebra });
  await tab.page.goto(`${site}/icon.svg`);
  await launchIn(tab, "bob", { course: "18", lecture: history });
  await tab.goTo(`lecture=${algebra}`);
  assert.doesNotMatch(studentOf(await tab.signIn()) ?? "", /ada/);
  await tab.reload();
  assert.doesNotMatch(studentOf(await tab.signIn()) ?? "", /ada/);
  await tab.goTo(`lecture=${history}`);
  assert.match(studentOf(await tab.signIn()) ?? "", /bob/);
});

test("Back, a reload and Forward each have the token of their own course", async (t) => {
  const tab = await CachingTab.open(t);
  const first = await launchIn(tab, "ada", { course: "17", lecture: algebra });
  const second = await launchIn(tab, "ada", { course: "18", lecture: history });
  await tab.goTo(`lecture=${algebra}`);
  await tab.reload();
  assert.equal(await tab.signIn(), first);
  await tab.goTo(`lecture=${history}`);
  assert.equal(await tab.signIn(), second);
});

test("a frame with no cookies is signed in as the student who was launched last", async (t) => {
  const script = `Object.defineProperty(document, "cookie", { get: () => "", set() {} })`;
  const viewer = await Viewer.open(browser, "about:blank", { script });
  t.after(() => viewer.close());
  await viewer.page.setExtraHTTPHeaders({ "X-No-Cookies": "1" });
  for (const student of ["ada", "bob"]) {
    await viewer.page.context().clearCookies();
    const link = { course: "17", lecture: algebra, storage: "_parent" };
    const [, frame] = await launch(student, link, viewer);
    await frame.locator("#start").waitFor();
    assert(studentOf(await frame.evaluate(() => player.token))?.includes(student));
  }
});

test("a launch opens its own course alone, whatever the link names", async () => {
  const [viewer, frame] = await launch("bob", { course: "17", lecture: history });
  await frame.getByText("or you don’t have access to it.").waitFor();
  await frame.getByRole("link", { name: "All lectures" }).dispatchEvent("click");
  await frame.getByRole("heading", { name: "A course" }).waitFor();
  await frame.locator("#lectures").getByText("Algebra").waitFor();
  assert(await frame.getByText("History").isHidden());
  await viewer.close();
});

test("a socket, too, serves only released lectures of the token's course", async () => {
  const [viewer, frame] = await launch("bob", { course: "17" });
  const token = await cluster.convoy("token", "bob", "--course", "17");
  const answerTo = (lecture: number): Promise<string> =>
    frame.evaluate(
      ([address, token, lecture]) =>
        new Promise<string>((resolve) => {
          const socket = new WebSocket(address, ["convoy.v1", `token.${token}`]);
          socket.onopen = () => socket.send(JSON.stringify({ type: "play", request: 1, lecture }));
          socket.onmessage = ({ data }) => {
            const { type, reason } = JSON.parse(data as string) as Record<string, string>;
            if (type !== "admitted" && type !== "refused") return;
            socket.close();
            resolve(reason ?? type);
          };
        }),
      [`${site.replace("https", "wss")}/v1/watch`, token, lecture] as const,
    );
  assert.equal(await answerTo(algebra), "admitted");
  assert.equal(await answerTo(history), "forbidden");
  assert.equal(await answerTo(0), "forbidden");
  assert.equal(await answerTo(exam), "not_found");
  await viewer.close();
});

test("the platform may change its key and its algorithm at any moment", async () => {
  platform.changeKey("ES256");
  const [viewer, frame] = await launch("eve", { course: "18" });
  await frame.getByText("History").waitFor();
  await viewer.close();
});

test("a message that is no launch is refused with its reason", async () => {
  const link = { course: "17", messageType: "LtiSubmissionReviewRequest" };
  const [viewer, frame] = await launch("ada", link);
  await frame.getByText("This is not an LTI 1.3 resource link").waitFor();
  await viewer.close();
});

test("a refusal speaks the browser's language", async () => {
  const script = `Object.defineProperty(navigator, "languages", { value: ["es-MX"] })`;
  const viewer = await Viewer.open(browser, "about:blank", { script });
  const [, frame] = await launch("ada", { course: "17", messageType: "Other" }, viewer);
  await frame.getByText("No se aceptó tu sesión (not_a_launch)").waitFor();
  await viewer.close();
});

test("a launch whose cookie is dropped uses the platform's storage, if that is offered", async () => {
  const viewer = await Viewer.open(browser, "about:blank");
  await viewer.page.setExtraHTTPHeaders({ "X-No-Cookies": "1" });
  for (const storage of ["_parent", "kept", "late", "missing", undefined]) {
    const [, frame] = await launch("ada", { course: "17", storage }, viewer);
    const works = storage !== undefined && storage !== "missing";
    if (works) await frame.locator("#lectures").getByText("Algebra").waitFor();
    else await frame.getByText("blocks its cookie").waitFor();
  }
  await viewer.page.setExtraHTTPHeaders({});
  const [, frame] = await launch("ada", { course: "17", storage: "missing" }, viewer);
  await frame.locator("#lectures").getByText("Algebra").waitFor();
  await viewer.close();
});

test("a platform's clock may be minutes behind, and beyond that the operator is told", async () => {
  const [viewer, frame] = await launch("ada", { course: "17", clockBehind: 61 });
  await frame.locator("#lectures").getByText("Algebra").waitFor();
  const [, refused] = await launch("ada", { course: "17", clockBehind: 3600 }, viewer);
  await refused
    .getByText("The clocks of the course platform and the video service differ")
    .waitFor();
  for (
    let left = 100;
    !/TROUBLE.*clock differs/.test(await cluster.convoy("status"));
    await sleep(100)
  ) {
    assert(--left > 0, "the status does not say so");
  }
  await viewer.close();
});

test("a teacher's link to a moment keeps its time", async () => {
  for (const link of [
    { query: `?lecture=${algebra}&t=20` },
    { lecture: algebra, moment: "0:20" },
  ]) {
    const [viewer, frame] = await launch("tim", { course: "17", ...link });
    await frame.getByText("Play from 0:20").waitFor();
    await viewer.close();
  }
});

/** Copies a link in one student's launch, opens it as another, and launches again there. */
async function followCopiedLink(
  from: Frame,
  relaunch: (device: Viewer) => Promise<Frame>,
): Promise<void> {
  const copied = await from.evaluate(
    () =>
      new Promise<string>((resolve) => {
        navigator.clipboard.writeText = (text) => Promise.resolve(resolve(text));
        player.currentTime = 12;
        player.shadowRoot!.getElementById("link")!.click();
      }),
  );
  const friend = await Viewer.open(browser, copied);
  await friend.page.getByText("This link leads to 0:12 of a lecture.").waitFor();
  await (await relaunch(friend)).getByText("Play from 0:12").waitFor();
  // It is followed once.
  const later = await relaunch(friend);
  await later.locator("#lectures").getByText("Algebra").waitFor();
  assert.equal(later.url(), `${site}/`);
  await friend.close();
}

test("a copied link leads to its moment after the next launch", async () => {
  const inWindow = async (device: Viewer, student: string, lecture?: number): Promise<Frame> => {
    await device.page.goto(platform.pageFor(student, { course: "17", lecture, newWindow: true }), {
      waitUntil: "commit",
    });
    await device.page.locator("#search").waitFor();
    return device.page.mainFrame();
  };
  const viewer = await Viewer.open(browser, "about:blank");
  const page = await inWindow(viewer, "una", algebra);
  await page.locator("#link").waitFor();
  await followCopiedLink(page, (device) => inWindow(device, "vic"));
  await viewer.close();
});

test("a frame offers a link only if the browser lets it work", async (t) => {
  const [viewer, frame] = await launch("wes", { course: "17", lecture: algebra });
  await frame.locator("#start").waitFor();
  const offered = await frame.locator("#link").isVisible();
  t.diagnostic(`this browser ${offered ? "allows" : "blocks"} other sites' cookies`);
  assert.equal(offered, await frame.evaluate(() => document.hasStorageAccess()));
  if (offered)
    await followCopiedLink(
      frame,
      async (device) => (await launch("xan", { course: "17" }, device))[1],
    );
  await viewer.close();
});

test("a copied link works in the frame of a course page on the same site", async () => {
  const inFrame = async ({ page }: Viewer, query = ""): Promise<Frame> => {
    const token = await cluster.convoy("token", "yara", "--course", "17");
    const body = `<iframe name=tool width=1000 height=750 src="${site}/${query}#token=${cluster.link(token)}">`;
    await page.route(`${site}/course`, (route) =>
      route.fulfill({ contentType: "text/html", body }),
    );
    await page.goto(`${site}/course`);
    return page.frame("tool")!;
  };
  const viewer = await Viewer.open(browser, "about:blank");
  const frame = await inFrame(viewer, `?lecture=${algebra}`);
  await frame.locator("#link").waitFor();
  await followCopiedLink(frame, inFrame);
  await viewer.close();
});
