import assert from "node:assert/strict";
import { test } from "node:test";
import { Cluster } from "./cluster.js";
import { launchBrowser, Viewer } from "./viewer.js";

test("a lecture that was added to a running cluster plays over TLS", async (t) => {
  const cluster = await Cluster.start(["--tls"]);
  t.after(() => cluster.stop());
  const browser = await launchBrowser();
  t.after(() => browser.close());
  await cluster.ingest("Secure", 20, "-c:a aac");
  const token = await cluster.convoy("token", "ana");
  assert(cluster.origin.startsWith("https:"));

  const viewer = await Viewer.open(browser, `${cluster.origin}/#token=${cluster.link(token)}`);
  await viewer.page.locator("#synthetic").getByText("Synthetic lecture 0").waitFor();
  const card = viewer.page.getByText("Secure");
  while (!(await card.isVisible())) {
    await viewer.page.reload({ waitUntil: "networkidle" });
  }
  await card.click();
  await viewer.watch(30);
  assert.deepEqual(await viewer.runStarts(), [0]);
  await viewer.close();
});
