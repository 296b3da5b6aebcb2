// Captions and posters on a slow link.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Api } from "../player/api.js";
import { Page } from "./support/page.js";

/** Of a file whose bytes come one at a time, at these seconds. 0 if it was cancelled. */
async function sizeOfDownload(
  context: TestContext,
  seconds: number[],
  wanted?: () => boolean,
): Promise<number> {
  const page = new Page(context);
  let cancelled = false;
  context.mock.method(globalThis, "fetch", (_: string, { signal }: RequestInit) => {
    const start = (body: ReadableStreamDefaultController<Uint8Array>): void => {
      signal!.onabort = () => body.error(new Error("aborted"));
      const after = (second: number, run: () => void): unknown =>
        setTimeout(() => signal!.aborted || cancelled || run(), 1000 * second);
      for (const second of seconds) after(second, () => body.enqueue(new Uint8Array(1)));
      after(seconds.at(-1)! + 1, () => body.close());
    };
    return Promise.resolve(
      new Response(new ReadableStream({ start, cancel: () => void (cancelled = true) })),
    );
  });
  const size = new Api(new URL("http://a/"), page.credentials)
    .blob("captions", "default", wanted)
    .then(
      (file) => file.size,
      () => (cancelled ? 0 : NaN),
    );
  await page.run(15_000);
  return size;
}

test("a file that keeps coming may take any time", async (t) => {
  assert.equal(await sizeOfDownload(t, [3, 6, 9, 12]), 4);
});

test("one that stops for over 5 s is given up", async (t) => {
  assert.equal(await sizeOfDownload(t, [3, 9]), NaN);
});

test("one that is no longer wanted is cancelled", async (t) => {
  assert.equal(await sizeOfDownload(t, [3, 6, 9, 12], () => performance.now() < 5000), 0);
});
