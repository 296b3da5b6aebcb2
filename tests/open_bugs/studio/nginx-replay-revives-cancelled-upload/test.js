const { Cluster, Line, browser, open, main, sleep, log, until, manage, overview, create, headersOf, platform, PLATFORM, WORK, ...more } = require("../lib/teach.js");
main(async (control) => {
  process.env.CONVOY_CLUSTER_ENCRYPT = "false";
  const c = await Cluster.start({ edges: 1, streams: 1, studio: 2, proxy: "nginx" });
  const headers = headersOf(c);
  const post = () => fetch(`${c.site}/v1/uploads`, { method: "POST", signal: AbortSignal.timeout(2000),
    headers: { ...headers, "Upload-Length": "1000", "Upload-Metadata": `course ${btoa("C")},filename ${btoa("a.mp4")},key ${btoa("k")}` } });
  const listed = async () => (await (await fetch("http://127.0.0.1:7802/v1/studio/course?course=C", { headers })).json()).uploads;
  c.signal("studio-1", control ? "SIGKILL" : "SIGSTOP");
  await sleep(300);
  const made = await post().catch(() => (log("no answer; trying again"), post()));
  const cancel = await fetch(`http://127.0.0.1:7802/v1/uploads/${made.headers.get("location").split("/").at(-1)}`, { method: "DELETE", headers });
  if (cancel.status !== 204 || (await listed()).length) throw new Error("not cancelled");
  await c.kill("studio-1");
  await sleep(2000);
  const left = await listed();
  return [left.length > 0, `after the cancel and the frozen studio's death, the course lists ${JSON.stringify(left.map((u) => [u.title, u.state]))}`];
});
