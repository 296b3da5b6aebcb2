const { Cluster, browser, open, main, until } = require("../lib/rig.js");
const { PLATFORM, platform } = require("../lib/more.js");
main(async (control) => {
  const launch = platform();
  const c = await Cluster.start({ edges: 1, streams: 1, settings: PLATFORM });
  await c.ingest(c.record(2));
  // Playwright turns Chromium's partitioning of storage off. This restores the browser's defaults.
  const page = await open(await browser({ args: ["--disable-features="] }), "about:blank");
  const tool = await launch(page, { sub: "ada", course: "C", framed: !control });
  const [tab] = await Promise.all([page.context().waitForEvent("page"), tool.click("#lectures a", { modifiers: ["Control"] })]);
  const loaded = await until("", () => tab.evaluate(() => document.querySelector("convoy-player").duration > 0), 10000);
  return [!loaded, loaded ? "the new tab has the lecture" : `the new tab says "${await tab.textContent("#message")}"`];
});
