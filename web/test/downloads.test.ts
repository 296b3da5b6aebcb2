// Captions and posters on a slow link.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Api } from "../player/api.js";
import { Page } from "./support/page.js";

/** Of a file whose bytes come one at a time, at these seconds. */
async function sizeOfDownload(context: TestContext, seconds: number[]): Promise<number> {
  const page = new Page(context);
  context.mock.method(globalThis, "fetch", (_: string, { signal }: RequestInit) => {
    const start = (body: ReadableStreamDefaultController<Uint8Array>): void => {
      signal!.onabort = () => body.error(new Error("aborted"));
      const after = (second: number, run: () => void): unknown =>
        setTimeout(() => signal!.aborted || run(), 1000 * second);
      for (const second of seconds) after(second, () => body.enqueue(new Uint8Array(1)));
      after(seconds.at(-1)! + 1, () => body.close());
    };
    return Promise.resolve(new Response(new ReadableStream({ start })));
  });
  const size = new Api(new URL("http://a/"), page.credentials).blob("captions").then(
    (file) => file.size,
    () => NaN,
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
