const { CHROMIUM } = process.env;
const { Cluster, main, run, until, WORK } = require("../lib/rig.js");
// A student closes a browser that restores its last session. In the control she first signs out.
main(async (control) => {
  const c = await Cluster.start({ edges: 1, streams: 1 });
  await c.ingest(c.record(2));
  const executablePath = CHROMIUM ?? (await run("which", ["chromium"])).stdout.trim();
  const launch = () => require("playwright-core").chromium.launchPersistentContext(`${WORK}/profile`,
    { executablePath, args: ["--disable-gpu", "--restore-last-session"] });
  const lists = (page) => page.evaluate(() => document.querySelector("#lectures a") !== null);
  const hers = await launch();
  const page = await hers.newPage();
  await page.goto(`${c.site}/#token=${c.token("ada", { link: true, iat: Date.now() / 1000 })}`);
  await until("her catalogue", () => lists(page));
  if (control) {
    await page.getByRole("button", { name: "Sign out" }).click();
    await until("she is signed out", async () => !(await lists(page)));
  }
  await hers.close();
  const next = await launch();
  const tab = await until("the tab is restored", () => next.pages().find((each) => each.url().startsWith(c.site)));
  const open = await until("", () => lists(tab), 10000);
  return [Boolean(open), `the restored tab ${open ? "lists her lectures" : "lists nothing"}`];
});
