// The teacher's page, which an edge serves at "/studio.html". Studios do the work.

import { openCatalogue } from "../catalogue/launch-handover.js";
import { findSignIn } from "../catalogue/token.js";
import { claimsOf } from "../player/claims.js";
import { LANGUAGE, translate } from "../player/words/words.js";
import { Client, Refusal } from "./client.js";
import { Editor } from "./editor.js";
import { LectureList } from "./lecture-list.js";
import { explain, type Page, part, setText, WORDS } from "./page.js";
import { pick, PICKING } from "./pick.js";
import { UploadList } from "./upload-list.js";

const LOOK_MS = { busy: 1000, idle: 15_000 };
const SAY_MS = 8000;

let saying = 0;

function say(text: string, trouble = false): void {
  clearTimeout(saying);
  setText(part("#message"), text);
  part("#message").classList.toggle("trouble", trouble);
  if (!trouble) saying = window.setTimeout(() => setText(part("#message"), ""), SAY_MS);
}

function wordsFor(error: unknown): string {
  if (!(error instanceof Refusal)) return WORDS.findings.unavailable;
  const tellsMore = ["invalid", "bad_time", "bad_captions"].includes(error.code);
  return tellsMore ? `${explain(error)} (${error.detail})` : explain(error);
}

class TeachersPage implements Page {
  private readonly uploads = new UploadList(this);
  private readonly editor = new Editor(this);
  private readonly lectures = new LectureList(this, (lecture) => this.editor.open(lecture));
  // One request at a time, so that no old answer is shown over a new one.
  private turn = Promise.resolve();
  private lookedAt = -Infinity;

  constructor(readonly client: Client) {
    const lookIfDue = (): void => {
      const due = this.uploads.busy || performance.now() > this.lookedAt + LOOK_MS.idle;
      if (due && !document.hidden) this.turn = this.turn.then(() => this.look());
      void this.turn.then(() => setTimeout(lookIfDue, LOOK_MS.busy));
    };
    lookIfDue();
    part("#picking").hidden = !PICKING;
    part("#pick-all").onclick = () => this.act(() => pick(client, { title: WORDS.lectures }));
    part("#pick-none").onclick = () => this.act(() => pick(client));
  }

  act(work: () => Promise<string | void>): void {
    this.turn = this.turn
      .then(work)
      .then(
        (text) => say(text ?? ""),
        (error) => say(wordsFor(error), true),
      )
      .then(() => this.look());
  }

  private async look(): Promise<void> {
    try {
      const overview = await this.client.overview();
      this.lookedAt = performance.now();
      this.uploads.show(overview);
      this.lectures.show(overview);
      part("#course").hidden = !part("#editor").hidden;
      setText(part("#outage"), "");
    } catch (error) {
      setText(part("#outage"), wordsFor(error));
    }
  }
}

/** A token may be for several. The address names the one that is shown. */
function chooseCourse(courses: string[], token: string): string {
  const address = new URL(location.href);
  const course = courses.find((each) => each === address.searchParams.get("course")) ?? courses[0]!;
  const chooser = part<HTMLSelectElement>("#courses");
  chooser.hidden = courses.length === 1;
  chooser.append(...courses.map((each) => new Option(each, each, false, each === course)));
  chooser.onchange = () => {
    address.searchParams.set("course", chooser.value);
    openCatalogue(address, token);
  };
  return course;
}

async function run(token: string): Promise<void> {
  const { teacher, courses, course_title: title = "" } = claimsOf(token);
  if (teacher !== true || !Array.isArray(courses)) throw new Refusal("not_teacher");
  const studios = (await (await fetch("v1/studios")).json()) as string[];
  if (studios.length === 0) throw new Refusal("no_studio");
  const course = chooseCourse(courses.map(String), token);
  setText(part("h1"), title || course);
  const link = part<HTMLAnchorElement>("#catalogue");
  [link.hidden, link.search] = [PICKING, `?lang=${LANGUAGE}`];
  link.onclick = (event) => {
    event.preventDefault();
    openCatalogue(new URL(link.href), token);
  };
  new TeachersPage(new Client(studios, token, course, title));
}

document.documentElement.lang = LANGUAGE;
document.title = WORDS.manage;
translate(document, WORDS);
window.onhashchange = () => location.reload();
const { token, refusal } = await findSignIn(say);
if (token) await run(token).catch((error) => setText(part("#outage"), wordsFor(error)));
else setText(part("#outage"), refusal ?? WORDS.findings.signed_out);
