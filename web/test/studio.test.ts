import assert from "node:assert/strict";
import { test } from "node:test";
import { readChapters, writeChapters } from "../studio/chapter-text.js";
import { Client, type Lecture } from "../studio/client.js";
import { reorder } from "../studio/order.js";

test("chapters read back from their text to the frame", () => {
  const chapters = Array.from({ length: 500 }, (_, n) => ({
    frame: n * 313,
    title: n % 2 ? `${n}:00 é` : "",
  }));
  assert.deepEqual(readChapters(`\n${writeChapters(chapters)}\n\n`), chapters);
  assert.throws(() => readChapters("1.30 One"), { code: "bad_time", detail: "1.30" });
  assert.throws(() => readChapters("0:10 One\nTwo"), { code: "bad_time", detail: "Two" });
});

test("any number of moves gives the order that was asked for, before any newer lecture", () => {
  const lectures = [1, 2, 3, 4].map((n) => ({ id: 100_000 + n, order: 100_000 + n }));
  for (const [from, to] of [
    [0, 3],
    [3, 0],
    [1, 2],
    [2, 1],
  ] as const) {
    for (let move = 0; move < 100; move++) {
      const wanted = lectures.map(({ id }) => id);
      wanted.splice(to, 0, ...wanted.splice(from, 1));
      for (const { id, order } of reorder(lectures, from, to))
        lectures.find((each) => each.id === id)!.order = order;
      lectures.sort((one, other) => one.order - other.order || one.id - other.id);
      assert.deepEqual(
        lectures.map(({ id }) => id),
        wanted,
      );
      assert(lectures.at(-1)!.order < 100_005);
    }
  }
});

test("a proxy that leaves a request unanswered is asked once more", async (t) => {
  let tries = 0;
  t.mock.method(AbortSignal, "timeout", () =>
    tries++ ? new AbortController().signal : AbortSignal.abort(),
  );
  const client = new Client(["data:,answer#"], "token", "C", "", new AbortController().signal);
  assert.equal(await client.ask("GET", "studio/course"), "answer");
});

test("a caption file that has changed since it was chosen is not blamed on the service", async (t) => {
  const client = new Client(["http://studio"], "token", "C", "", new AbortController().signal);
  const lecture = { id: 1, revision: "7" } as Lecture;
  // Chromium neither reads nor sends such a file.
  t.mock.method(Blob.prototype, "arrayBuffer", () => Promise.reject(new Error("NotReadable")));
  t.mock.method(globalThis, "fetch", (_: string, { body }: RequestInit) =>
    body ? Promise.reject(new TypeError()) : Promise.resolve(Response.json(lecture)),
  );
  await assert.rejects(client.changeCaptions(lecture, "en", new File(["words"], "a.srt")), {
    code: "file_changed",
  });
});

test("after a colleague's change to a track, a change of it names the revision that was seen", async (t) => {
  const client = new Client([], "token", "C", "", new AbortController().signal);
  const lecture = (revision: string): Partial<Lecture> => ({
    id: 1,
    revision,
    caption_versions: { en: `version ${revision}` },
  });
  const ask = t.mock.method(client, "ask", () => Promise.resolve(JSON.stringify(lecture("8"))));
  await client.changeCaptions(lecture("7") as Lecture, "en");
  const [method, , fields] = ask.mock.calls.at(-1)!.arguments;
  assert.deepEqual([method, fields?.revision], ["DELETE", "7"]);
});
