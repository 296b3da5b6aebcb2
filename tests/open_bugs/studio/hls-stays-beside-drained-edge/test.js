const { Cluster, Line, browser, open, main, sleep, log, until, manage, overview, create, headersOf, platform, PLATFORM, WORK, ...more } = require("../lib/teach.js");
main(async (control) => {
  const c = await Cluster.start({ edges: 2, streams: 1 });
  const lecture = await c.ingest(c.record(70, { size: "224:126" }));
  await c.convoy("lectures", "edit", `${lecture}`, "--downloads", "yes");
  await sleep(2500);
  const line = await Line.open();
  line.refusesWebSockets = true;
  const page = await open(await browser(), more.embed(c, "ada", lecture), { line });
  await page.loaded(); await page.click("#start");
  await page.until(() => part("plain").currentTime > 1);
  if (!control) log(await c.convoy("drain", "edge-1"));
  line.refusesWebSockets = false;
  const back = await until(undefined, () => page.evaluate(() => painted.length > 40), 25000);
  return [!back, `beside an idle edge the player ${back ? "has left" : "stays on"} HLS; her saved places are [${await c.stored("ada", lecture)}]`];
});
