// What must also hold in WebKit, the engine of Safari and of every browser on an iPhone.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Cluster, TONE_HERTZ } from "./cluster.js";
import { ingestAlgebra, videoPlays } from "./study.js";
import { RECORDING_HERTZ, WebKit } from "./webkit.js";

/** The share of its tenths of a second that hold the lecture's tone. */
function shareWithTone(samples: Float32Array): number {
  const step = RECORDING_HERTZ / 10;
  let good = 0;
  for (let from = 0; from < samples.length; from += step) {
    const part = samples.subarray(from, from + step);
    const rises = part.filter((sample, at) => sample >= 0 && part[at - 1]! < 0).length;
    good += Number(Math.max(...part) > 0.1 && Math.abs(10 * rises - TONE_HERTZ) <= 20);
  }
  return good / (samples.length / step);
}

test("WebKit is heard, and shows exactly the frames that are asked for", async (t) => {
  const launching = WebKit.launch();
  t.after(async () => (await launching).close());
  const cluster = await Cluster.start();
  t.after(() => cluster.stop());
  const lecture = await cluster.ingest("WebKit", 40, "-c:a aac");
  const webkit = await launching;
  const token = await cluster.convoy("token", "ana");
  await webkit.open(`${cluster.origin}/?lecture=${lecture}#token=${cluster.link(token)}`);
  await webkit.pressPlay();
  await webkit.until(() => painted.length > 25);
  const share = shareWithTone(await webkit.record(2));
  t.diagnostic(`the tone was heard ${share * 100}% of the time`);
  assert(share > 0.75);

  await webkit.evaluate(() => void (player.pause(), (player.currentTime = 913 / 25)));
  await webkit.until(() => painted.at(-1)!.frame === 913);
  assert.equal(shareWithTone((await webkit.record(1)).subarray(RECORDING_HERTZ / 2)), 0);
  await webkit.evaluate(() => void player.play());
  await webkit.until(() => painted.at(-1)!.frame === 999);
  const wrong = await webkit.evaluate(() =>
    painted.filter(({ frame, pixels }) => frame !== pixels),
  );
  assert.deepEqual(wrong, []);
  assert.equal(
    await webkit.evaluate(() => player.shadowRoot!.querySelector(".shown")?.textContent),
    null,
  );

  await t.test("it has the transcript, a video that plays, and the sound alone", async () => {
    const query = `?lecture=${await ingestAlgebra(cluster)}`;
    await webkit.open(
      `${cluster.origin}/${query}#token=${cluster.link(await cluster.convoy("token", "ana"))}`,
    );
    await webkit.pressPlay();
    await webkit.until(videoPlays);
    await webkit.evaluate(() => {
      const root = player.shadowRoot!;
      root.getElementById("contents")!.click();
      const quality = root.querySelector<HTMLSelectElement>("#quality")!;
      quality.selectedIndex = quality.length - 1;
      quality.dispatchEvent(new Event("change"));
    });
    await webkit.until(
      () => player.shadowRoot!.querySelector("#transcript [aria-current]") !== null,
    );
    await webkit.evaluate(() =>
      player.shadowRoot!.querySelectorAll<HTMLElement>("#transcript button")[20]!.click(),
    );
    await webkit.until(
      () =>
        player.currentTime > 41 &&
        player.diagnostics!.rendition === player.session!.lecture.sound_rendition!.id,
    );
    assert(shareWithTone(await webkit.record(2)) > 0.75);
  });
});
