// Decoders and speakers that behave otherwise than Chromium's, which is made to imitate them.

import assert from "node:assert/strict";
import { after, before, test, type TestContext } from "node:test";
import type { Browser } from "playwright-core";
import { Cluster, TONE_HERTZ } from "./cluster.js";
import { launchBrowser, Viewer } from "./viewer.js";

const SILENT = "this browser isn’t playing it";

let cluster: Cluster;
let browser: Browser;
let lecture: number;
let students = 0;

before(async () => {
  [cluster, browser] = await Promise.all([Cluster.start(), launchBrowser()]);
  lecture = await cluster.ingest("Decoders", 40, "-c:a aac");
});

after(async () => {
  await browser?.close();
  await cluster?.stop();
});

async function embed(context: TestContext, script: string): Promise<Viewer> {
  const token = await cluster.convoy("token", `student-${++students}`);
  const attributes = `lecture="${lecture}" token="${token}"`;
  const viewer = await Viewer.openEmbedded(browser, cluster.origin, attributes, { script });
  context.after(() => viewer.close());
  await viewer.page.locator("#start").click();
  return viewer;
}

for (const kept of [1, 16]) {
  test(`a decoder that keeps ${kept} back shows a paused seek, and every frame to the last`, async (t) => {
    const viewer = await embed(
      t,
      `window.VideoDecoder = class extends VideoDecoder {
      constructor({ output, error }) {
        const held = [];
        super({ error, output: (picture) => held.push(picture) > ${kept} && output(held.shift()) });
        Object.assign(this, { held, output });
      }
      async flush() {
        await super.flush();
        for (const picture of this.held.splice(0)) this.output(picture);
      }
      close() {
        for (const picture of this.held.splice(0)) picture.close();
        super.close();
      }
    }`,
    );
    await viewer.watch(10);
    await viewer.page.evaluate(() => (player.pause(), (player.currentTime = 957 / 25)));
    await viewer.until(() => painted.at(-1)!.frame === 957);
    await viewer.page.evaluate(() => player.play());
    await viewer.until(() => painted.at(-1)!.frame === 999);
    assert.deepEqual(await viewer.runStarts(), [0, 957]);
  });
}

test("a decoder that gives neither pictures nor an error is owned up to", async (t) => {
  const viewer = await embed(
    t,
    `window.VideoDecoder = class extends VideoDecoder {
    constructor({ error }) { super({ error, output: (picture) => picture.close() }); }
  }`,
  );
  await viewer.page.getByText("This browser can’t play the lecture").waitFor();
});

test("a sound decoder that gives nothing is replaced", async (t) => {
  const viewer = await embed(t, "AudioDecoder.prototype.decode = () => {}");
  await viewer.watch(1);
  await viewer.until((hertz) => {
    const ear = ears[0]!;
    const levels = new Float32Array(ear.frequencyBinCount);
    ear.getFloatFrequencyData(levels);
    return levels[Math.round((hertz * ear.fftSize) / ear.context.sampleRate)]! > -40;
  }, TONE_HERTZ);
  await viewer.page.getByText(SILENT).waitFor({ state: "detached" });
});

test("speakers that do not start are owned up to, until they do", async (t) => {
  const viewer = await embed(
    t,
    `window.AudioContext = class extends AudioContext {
    constructor(options) {
      super(options);
      void this.suspend();
      window.plugIn = () => super.resume();
    }
    resume() { return new Promise(() => {}); }
  }`,
  );
  await viewer.page.getByText(SILENT).waitFor();
  await viewer.page.evaluate("plugIn()");
  await viewer.page.getByText(SILENT).waitFor({ state: "detached" });
});
