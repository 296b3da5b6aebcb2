// The teacher's page does what the teacher saw and meant, and one slip destroys or publishes nothing.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import type { ConvoyPlayer } from "../../player/player.js";
import { type Lecture, UNSCHEDULED } from "../../studio/client.js";
import { allowDownloads, assertAccessible } from "./study.js";
import { cluster, courseWith, edit, holdUp, manage, overviewOf, press } from "./teacher.js";
import { until } from "./viewer.js";

const BACK = "← All lectures";

const lectureOf = async (course: string): Promise<Lecture> =>
  (await overviewOf(course)).lectures[0]!;
const type = (page: Page, name: string, text: string) => page.fill(`#editor [name=${name}]`, text);

async function addCaptions(page: Page, language: string, words: string): Promise<void> {
  const buffer = Buffer.from(words && `1\n00:00:00,000 --> 00:00:08,000\n${words}\n`);
  await page.setInputFiles("[name=captions]", { name: "a.srt", mimeType: "text/plain", buffer });
  await type(page, "language", language);
  await page.click("#captions .main");
}

test("work that waits for its turn is done to the lecture that was open at the press", async (t) => {
  const course = await courseWith("Hide", "Drop", "Keep");
  const page = await manage(t, course);
  const release = await holdUp(page, "PATCH");
  await edit(page, "Hide");
  await type(page, "title", "Veiled");
  await press(page, "Save");
  await page.check("[value=never]");
  await press(page, "Save release");
  await press(page, BACK);
  await edit(page, "Drop");
  await type(page, "title", "Dropped");
  await press(page, "Save");
  await press(page, "Remove lecture");
  await edit(page, "Keep");
  release();
  await page.getByText("The lecture is removed.").waitFor();
  const { lectures, removed } = await overviewOf(course);
  assert.deepEqual(
    lectures.map((each) => [each.title, each.release]),
    [
      ["Veiled", UNSCHEDULED],
      ["Keep", null],
    ],
  );
  assert.deepEqual(
    removed.map(({ title }) => title),
    ["Dropped"],
  );
});

test("an editor that was left open overwrites nothing of a colleague's", async (t) => {
  const course = await courseWith("Nets");
  const [ada, tom] = [await manage(t, course, "ada"), await manage(t, course, "tom")];
  for (const page of [ada, tom]) await edit(page, "Nets");
  await type(tom, "chapters", "0:04 Links");
  await press(tom, "Save chapters", "Saved.");
  await type(tom, "end", "0:06");
  await press(tom, "Save trim", "Students now get");
  await addCaptions(tom, "en", "Tom's");
  await tom.getByText("English (en)").waitFor();
  const toms = await lectureOf(course);

  await type(ada, "chapters", "0:02 Routers");
  await press(ada, "Save chapters", "changed meanwhile");
  await type(ada, "first", "0:02");
  await press(ada, "Save trim", "changed meanwhile");
  await addCaptions(ada, "en", "Ada's");
  await ada.getByText("changed meanwhile").waitFor();
  assert.deepEqual(await lectureOf(course), toms);

  // What he left alone is no conflict, and saving it does not make her other forms current.
  await type(ada, "title", "Networks");
  await press(ada, "Save", "Saved.");
  await press(ada, "Save chapters", "changed meanwhile");
  assert.equal(await ada.inputValue("[name=chapters]"), "0:02 Routers");
});

test("a save of its own lets no editor replace or delete a colleague's newer captions", async (t) => {
  const course = await courseWith("Words");
  const tom = await manage(t, course, "tom");
  await edit(tom, "Words");
  for (const language of ["en", "es"]) {
    await addCaptions(tom, language, "Automatic");
    await tom.locator(`#tracks [data-row=${language}]`).waitFor();
  }
  const ada = await manage(t, course, "ada");
  await edit(ada, "Words");
  await addCaptions(tom, "en", "Tom's");
  await press(tom, "Replace", "Saved.");
  for (const page of [tom, ada]) {
    await page.click("#tracks [data-row=es] .delete");
    await press(page, "Delete", "Saved.");
  }
  await type(ada, "title", "Better words");
  await press(ada, "Save", "Saved.");
  const before = await lectureOf(course);
  await addCaptions(ada, "en", "Ada's");
  await press(ada, "Replace", "changed meanwhile");
  await ada.click("#tracks .delete");
  await press(ada, "Delete", "changed meanwhile");
  assert.deepEqual(await lectureOf(course), before);
});

test("a colleague's other edit keeps no editor from replacing or deleting captions", async (t) => {
  const course = await courseWith("Words");
  const ada = await manage(t, course, "ada");
  await edit(ada, "Words");
  await addCaptions(ada, "en", "Automatic");
  await ada.locator("#tracks [data-row=en]").waitFor();
  const tom = await manage(t, course, "tom");
  await edit(tom, "Words");
  for (const words of ["First", "Second"]) {
    await type(tom, "title", words);
    await press(tom, "Save", "Saved.");
    await addCaptions(ada, "en", words);
    await press(ada, "Replace", "Saved.");
  }
  await ada.click("#tracks .delete");
  await press(ada, "Delete", "Saved.");
  const { title, caption_tracks } = await lectureOf(course);
  assert.deepEqual([title, caption_tracks], ["Second", []]);
});

test("captions are not replaced unasked where a studio spells their language otherwise", async (t) => {
  const course = await courseWith("Twi");
  const page = await manage(t, course);
  await edit(page, "Twi");
  await addCaptions(page, "tw", "First");
  await page.locator("#tracks [data-row=ak]").waitFor();
  const before = await lectureOf(course);
  await addCaptions(page, "tw", "Second");
  await page.locator("dialog[open]").waitFor();
  assert.deepEqual(await lectureOf(course), before);
  await press(page, "Replace", "Saved.");
  assert.notEqual((await lectureOf(course)).caption_versions!.ak, before.caption_versions!.ak);
});

test("an editor that opens before the list has caught up shows the page's own captions", async (t) => {
  const course = await courseWith("Words");
  const page = await manage(t, course);
  await edit(page, "Words");
  let [added, catchUp] = [false, (): void => undefined];
  const caughtUp = new Promise<void>((resolve) => (catchUp = resolve));
  await page.route("**/v1/studio/**", async (route) => {
    added ||= route.request().method() === "PUT";
    if (added && route.request().url().includes("/course?")) await caughtUp;
    await route.continue();
  });
  await addCaptions(page, "en", "New");
  await page.locator("#tracks [data-row=en]").waitFor();
  await press(page, BACK);
  await edit(page, "Words");
  assert.equal(await page.locator("#tracks [data-row=en]").count(), 1);
  catchUp();
});

test("the buttons that take the preview's time do so on HLS too", async (t) => {
  const course = await courseWith("Plain");
  await allowDownloads(cluster, (await lectureOf(course)).id);
  const page = await manage(t, course);
  await page.evaluate("delete window.VideoDecoder");
  await edit(page, "Plain");
  const video = `document.querySelector("convoy-player").shadowRoot?.querySelector("#plain")`;
  await until(page, `${video}?.readyState > 1`);
  await page.evaluate(`(${video}).currentTime = 3`);
  await page.click("#first-here");
  assert.equal(await page.inputValue("[name=first]"), "0:03");
});

test("the buttons that take the preview's time follow a seek in sound that has not played", async (t) => {
  const course = await courseWith();
  const id = `${await cluster.ingest("Talk", 8, "-vn -c:a aac")}`;
  await cluster.convoy("lectures", "edit", id, "--course", course);
  await cluster.awaitLecture(id, "--course", course);
  const page = await manage(t, course);
  await edit(page, "Talk");
  await until(page, `document.querySelector("convoy-player").duration > 0`);
  await page.evaluate(`document.querySelector("convoy-player").currentTime = 3`);
  await page.click("#first-here");
  assert.equal(await page.inputValue("[name=first]"), "0:03");
});

test("the buttons that take the preview's time follow a seek in the quality of sound alone", async (t) => {
  const course = await courseWith("Heard");
  const page = await manage(t, course);
  await edit(page, "Heard");
  const quality = `document.querySelector("convoy-player").shadowRoot?.querySelector("#quality")`;
  await until(page, `${quality}?.options.length > 1`);
  await page.evaluate(`{
    const menu = ${quality};
    menu.value = [...menu.options].find(({ text }) => text.startsWith("Sound")).value;
    menu.dispatchEvent(new Event("change", { bubbles: true }));
    document.querySelector("convoy-player").currentTime = 3;
  }`);
  await page.click("#first-here");
  assert.equal(await page.inputValue("[name=first]"), "0:03");
});

test("an editor that opens while the list's Release is under way can hide the lecture", async (t) => {
  const course = await courseWith("Slip");
  const page = await manage(t, course);
  await edit(page, "Slip");
  await page.check("[value=never]");
  await press(page, "Save release", "Saved.");
  await press(page, BACK);
  const release = await holdUp(page, "PATCH");
  await page.click("#lectures .release");
  await page.press("#lectures .edit", "Enter");
  assert(await page.isChecked("[value=never]"));
  release();
  await page.locator("[value=now]:checked").waitFor();
  await page.check("[value=never]");
  await press(page, "Save release", "Saved.");
  assert.equal((await lectureOf(course)).release, UNSCHEDULED);
});

test("a save whose answer was lost is told from a colleague's", async (t) => {
  const course = await courseWith("Lost");
  const ada = await manage(t, course, "ada");
  const saveUnanswered = async (chapters: string): Promise<void> => {
    await ada.route("**/v1/studio/lectures/*revision=*", async (route) => {
      await route.fetch();
      await route.abort();
    });
    await type(ada, "chapters", chapters);
    await press(ada, "Save chapters", "cannot be reached");
    await ada.unrouteAll();
  };
  await edit(ada, "Lost");
  await saveUnanswered("0:01 First");
  await type(ada, "chapters", "0:02 Second");
  await press(ada, "Save chapters", "Saved.");

  await saveUnanswered("0:03 Third");
  const tom = await manage(t, course, "tom");
  await edit(tom, "Lost");
  await type(tom, "chapters", "0:04 His");
  await press(tom, "Save chapters", "Saved.");
  await press(ada, "Save chapters", "changed meanwhile");
  assert.equal((await lectureOf(course)).chapters[0]!.title, "His");
});

test("captions are deleted or replaced only after a question", async (t) => {
  const course = await courseWith("Tongues");
  const page = await manage(t, course);
  const languages = async () =>
    (await lectureOf(course)).caption_tracks.map((each) => each.language);
  await edit(page, "Tongues");
  for (const language of ["en", "es", "fr"]) {
    await addCaptions(page, language, "Words");
    await page.locator(`#tracks [data-row=${language}]`).waitFor();
  }
  const { revision } = await lectureOf(course);
  await t.test("a file under a language that it has", async () => {
    await addCaptions(page, "EN", "Palabras");
    await page.getByText("already has captions in English").waitFor();
    await assertAccessible(page);
    await press(page, "Cancel");
    assert.equal((await lectureOf(course)).revision, revision);
  });
  await t.test("a double click on Delete", async () => {
    await page.dblclick("#tracks [data-row=es] .delete", { delay: 200 });
    assert.deepEqual(await languages(), ["en", "es", "fr"]);
    await press(page, "Delete", "Saved.");
    assert.deepEqual(await languages(), ["en", "fr"]);
  });
});

test("a take-over says what it does and asks, and a double click makes it once", async (t) => {
  const [old, fresh] = [await courseWith("Last term"), await courseWith()];
  await manage(t, old, "both");
  const page = await manage(t, fresh, "both");
  let asked = 0;
  page.on("request", (request) => void (request.url().includes("take-over") && asked++));
  await page.dblclick("#others button");
  await page.getByText("its teachers can no longer edit them").waitFor();
  assert.equal(asked, 0);
  await page.dblclick("#yes");
  await page.locator("#lectures").getByText("Last term").waitFor();
  assert.equal(asked, 1);
});

test("a release in the past is made only after a question", async (t) => {
  const course = await courseWith("Exam");
  const page = await manage(t, course);
  await edit(page, "Exam");
  await page.check("[value=never]");
  await press(page, "Save release", "Saved.");
  await type(page, "at", "2020-02-01T12:00");
  await press(page, "Save release", "is in the past");
  await press(page, "Cancel");
  assert.equal((await lectureOf(course)).release, UNSCHEDULED);
  await press(page, "Save release");
  await press(page, "Release now", "Saved.");
  assert(await page.isChecked("[value=now]"));
});

test("a link to a hidden lecture tells the course's students that it is not released", async (t) => {
  const course = await courseWith("Soon");
  const page = await manage(t, course);
  await edit(page, "Soon");
  await page.check("[value=never]");
  await press(page, "Save release", "Saved.");
  const token = await cluster.convoy("token", "ada", "--course", course);
  await page.goto(
    `${cluster.origin}/?lecture=${(await lectureOf(course)).id}#token=${cluster.link(token)}`,
  );
  await page.getByText("has not been released yet").first().waitFor();
});

test("what is typed outlasts another form's save, and is left only after a question", async (t) => {
  const page = await manage(t, await courseWith("Draft"));
  await edit(page, "Draft");
  await type(page, "chapters", "0:02 Typed");
  await type(page, "title", "Final");
  await press(page, "Save", "Saved.");
  await press(page, BACK, "are not saved");
  await press(page, "Cancel");
  assert.equal(await page.inputValue("[name=chapters]"), "0:02 Typed");
  await press(page, "Save chapters", "Saved.");
  await press(page, BACK, "Upload recordings");
});

test("text whose save fails after the lecture was left is there when it is opened again", async (t) => {
  const course = await courseWith("Nets");
  const [ada, tom] = [await manage(t, course, "ada"), await manage(t, course, "tom")];
  for (const page of [ada, tom]) await edit(page, "Nets");
  const release = await holdUp(ada, "PATCH");
  await type(ada, "chapters", "0:02 Hers");
  await press(ada, "Save chapters");
  await press(ada, BACK, "Upload recordings");
  await type(tom, "chapters", "0:04 His");
  await press(tom, "Save chapters", "Saved.");
  release();
  await ada.getByText("changed meanwhile").waitFor();
  await edit(ada, "Nets");
  assert.equal(await ada.inputValue("[name=chapters]"), "0:02 Hers");
  await press(ada, "Save chapters", "changed meanwhile");
  await press(ada, BACK, "are not saved");
  await press(ada, "Leave without saving");
  await edit(ada, "Nets");
  assert.equal(await ada.inputValue("[name=chapters]"), "0:04 His");
});

test("a lecture that a colleague has just renamed can be released, opened and removed", async (t) => {
  const course = await courseWith("Old");
  const id = `${(await lectureOf(course)).id}`;
  await cluster.convoy("lectures", "edit", id, "--release", UNSCHEDULED);
  const page = await manage(t, course);
  const rename = (title: string) => cluster.convoy("lectures", "edit", id, "--title", title);
  await rename("Nets 1");
  await press(page, "Release now", "Students can watch it now.");
  await page.locator("#lectures").getByText("Nets 1").waitFor();
  await rename("Nets 2");
  await edit(page, "Nets");
  assert.equal(await page.inputValue("[name=title]"), "Nets 2");
  await rename("Nets 3");
  await press(page, "Remove lecture", "The lecture is removed.");
});

test("a half-typed date that is not used, and a pasted tab, keep nothing from being saved", async (t) => {
  const course = await courseWith("Half");
  const page = await manage(t, course);
  await edit(page, "Half");
  await page.locator("[name=at]").pressSequentially("12");
  await page.check("[value=never]");
  await press(page, "Save release", "Saved.");
  await type(page, "chapters", "0:02\tOne\ttwo");
  await press(page, "Save chapters", "Saved.");
  const { release, chapters } = await lectureOf(course);
  assert.deepEqual([release, chapters.at(-1)!.title], [UNSCHEDULED, "One two"]);
});

test("Remove asks about typed text, and leaving about a chosen caption file", async (t) => {
  const course = await courseWith("Draft");
  const page = await manage(t, course);
  await edit(page, "Draft");
  await type(page, "chapters", "0:02 Typed");
  await press(page, "Remove lecture", "are not saved");
  await press(page, "Cancel");
  assert.equal(await page.inputValue("[name=chapters]"), "0:02 Typed");
  await press(page, "Save chapters", "Saved.");
  assert.equal((await overviewOf(course)).removed.length, 0);

  const file = { name: "a.srt", mimeType: "text/plain", buffer: Buffer.from("Words") };
  await page.setInputFiles("[name=captions]", file);
  await press(page, BACK, "are not saved");
  await press(page, "Leave without saving", "Upload recordings");
});

test("two teachers who save different parts at one instant both keep theirs", async (t) => {
  const course = await courseWith("Nets");
  const [ada, tom] = [await manage(t, course, "ada"), await manage(t, course, "tom")];
  for (const page of [ada, tom]) await edit(page, "Nets");
  const release = await holdUp(ada, "PATCH");
  await type(ada, "title", "Networks");
  await Promise.all([ada.waitForRequest((each) => each.method() === "PATCH"), press(ada, "Save")]);
  await type(tom, "chapters", "0:04 Links");
  await press(tom, "Save chapters", "Saved.");
  release();
  await ada.getByText("Saved.").filter({ visible: true }).first().waitFor();
  const { title, chapters } = await lectureOf(course);
  assert.deepEqual([title, chapters.map((each) => each.title)], ["Networks", ["Links"]]);
});

test("the preview has the chapters and captions that were just saved", async (t) => {
  const page = await manage(t, await courseWith("Seen"));
  const player = page.locator("convoy-player");
  await edit(page, "Seen");
  await player.locator("#start").waitFor();
  await type(page, "chapters", "0:02 Eigenvalues");
  await press(page, "Save chapters");
  await page.waitForFunction(() =>
    JSON.stringify(
      document.querySelector<ConvoyPlayer>("convoy-player")!.session?.lecture ?? "",
    ).includes("Eigenvalues"),
  );
  await addCaptions(page, "en", "First words");
  await page.locator("#tracks li").waitFor();
  await page.waitForFunction(() =>
    JSON.stringify(
      document.querySelector<ConvoyPlayer>("convoy-player")!.session?.lecture ?? "",
    ).includes('"en"'),
  );
});

test("a trimmed lecture's plots span what its bar does", async (t) => {
  const page = await manage(t, await courseWith("Cut"));
  const spans = [0, 5].map((from_s) => ({
    from_s,
    to_s: from_s + 5,
    watched: 5,
    rewound: 0,
    left: 0,
  }));
  await page.route("**/figures?*", async (route) =>
    route.fulfill({
      headers: { "Access-Control-Allow-Origin": "*" },
      json: { hidden: false, spans, watched_s: 50 },
    }),
  );
  await edit(page, "Cut");
  await type(page, "first", "0:02");
  await type(page, "end", "0:06");
  await press(page, "Save trim", "Students now get");
  await page.locator("#axis").waitFor();
  assert.equal(
    await page.textContent("#axis").then((text) => text!.trim()),
    "0:020:030:040:050:06",
  );
});

test("trouble outlasts a later success, is in the page's language, and can be dismissed", async (t) => {
  const page = await manage(t, await courseWith("Tema"), undefined, "es");
  await page.setViewportSize({ width: 320, height: 568 });
  const release = await holdUp(page, "PUT");
  await edit(page, "Tema");
  await addCaptions(page, "es", "");
  await press(page, "Guardar");
  release();
  await page.getByText("Guardado.").waitFor();
  assert.equal(
    await page.textContent("#message"),
    "Tema: Ese archivo no sirve como subtítulos de esta clase.\nGuardado.",
  );
  await page.evaluate(() => scrollTo(0, document.body.scrollHeight));
  const [last, notice] = await Promise.all(
    ["#remove", "#notice"].map((each) => page.locator(each).boundingBox()),
  );
  assert(last!.y + last!.height < notice!.y);
  await assertAccessible(page, "#notice");
  await press(page, "Entendido");
  assert.equal(await page.textContent("#message"), "");
});

test("a long title and a caption file's encoding are explained in the page's language", async (t) => {
  const page = await manage(t, await courseWith("Tema"), undefined, "es");
  await edit(page, "Tema");
  await page.locator("[name=title]").fill("я".repeat(204));
  await page.locator("#about button").click();
  await page.locator("#message").getByText("solo caben sus primeras 150 letras").waitFor();
  await page.locator("[name=title]").fill("я".repeat(150));
  await page.locator("#about button").click();
  await page.locator("#message").getByText("Guardado.").waitFor();
  await page.locator("[name=captions]").setInputFiles({
    name: "es.srt",
    mimeType: "text/plain",
    buffer: Buffer.from("1\n00:00:00,000 --> 00:00:01,000\nLección\n", "latin1"),
  });
  await page.locator("[name=language]").fill("es");
  await page.locator("#captions button.main").click();
  await page.locator("#message").getByText("La línea 3 no está en UTF-8").waitFor();
});
