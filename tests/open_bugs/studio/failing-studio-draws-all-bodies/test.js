const { Cluster, Line, browser, open, main, sleep, log, until, manage, overview, create, headersOf, platform, PLATFORM, WORK, ...more } = require("../lib/teach.js");
const fs = require("node:fs"), https = require("node:https");
main(async (control) => {
  const c = await Cluster.start({ edges: 1, streams: 1, studio: 2, proxy: "nginx" });
  const id = await c.ingest(c.record(3)), mount = `${WORK}/mounted`, headers = headersOf(c);
  fs.symlinkSync("library", mount);
  await c.kill("studio-2");
  process.env.CONVOY_LIBRARY_FOLDER = mount; c.start("studio-2"); delete process.env.CONVOY_LIBRARY_FOLDER;
  await c.ready("studio-2");
  const url = `${c.site}/v1/studio/lectures/${id}`;
  let { revision } = await (await fetch(`${url}?course=C`, { headers })).json();
  const upload = new URL((await create(c, c.site, 1e6)).headers.get("location"), `${c.site}/v1/uploads`);
  if (!control) { // A colleague's upload is under way. As the third request, it goes to studio-1.
    const slow = https.request(upload, { method: "PATCH", headers: { ...headers, "Upload-Offset": "0", "Content-Length": 1e6, "Content-Type": "application/offset+octet-stream" } },
      (answer) => log("the colleague's upload ended early:", answer.statusCode)).on("error", log);
    setInterval(() => slow.write(Buffer.alloc(4000)), 100);
    await sleep(600);
  }
  fs.unlinkSync(mount); fs.symlinkSync("mounted", mount); // Every use fails, as with a stale mount.
  const statuses = [];
  for (let n = 0; n < 12; n++) {
    const body = `WEBVTT\n\n${"NOTE a line as long as a cue of a lecture's captions\n\n".repeat(1200)}00:01.000 --> 00:02.000\nTake ${n}\n`;
    const answer = await fetch(`${url}/captions?course=C&language=en&revision=${revision}`, { method: "PUT", headers, duplex: "half", body: (async function* () {
      yield Buffer.from(body.slice(0, 14000)); await sleep(60); yield Buffer.from(body.slice(14000)); })() }); // As over a real line.
    statuses.push(answer.status);
    const text = await answer.text();
    if (answer.ok) ({ revision } = JSON.parse(text));
    await sleep(100);
  }
  log(statuses.join(" "));
  const failed = statuses.filter((s) => s !== 200).length;
  return [failed > 7, `${failed} of 12 tries to store captions fail, beside a healthy studio (taking turns fails 6)`];
});
