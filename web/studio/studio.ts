// The teacher's page, which an edge serves at "/studio.html". Studios do the work.

import { findSignIn, goSignedIn, SIGNED_OUT } from "../catalogue/token.js";
import { claimsOf } from "../player/claims.js";
import { ignoreStrayClicks } from "../player/ui/stray-clicks.js";
import { LANGUAGE, translate } from "../player/words/words.js";
import { Client, Refusal } from "./client.js";
import { Editor } from "./editor.js";
import { LectureList } from "./lecture-list.js";
import { clearNotice, say, sayTrouble, wordsFor } from "./notices.js";
import { type Page, part, setText, WORDS } from "./page.js";
import { allowAnotherAnswer, answered, pick, PICKING } from "./pick.js";
import { TUS } from "./transfer.js";
import { UploadList } from "./upload-list.js";

const LOOK_MS = { busy: 1000, idle: 15_000 };

class TeachersPage implements Page {
  private readonly uploads: UploadList;
  private readonly editor: Editor;
  private readonly lectures: LectureList;
  // One request at a time, so that no old answer is shown over a new one.
  private turn = Promise.resolve();
  private unfinished = 0;
  private lookedAt = -Infinity;

  constructor(readonly client: Client) {
    this.uploads = new UploadList(this);
    this.editor = new Editor(this);
    this.lectures = new LectureList(this, (lecture) => this.editor.open(lecture));
    const lookIfDue = (): void => {
      const due = this.uploads.busy || performance.now() > this.lookedAt + LOOK_MS.idle;
      if (due && !document.hidden) void this.refresh();
      void this.turn.then(() => setTimeout(lookIfDue, LOOK_MS.busy));
    };
    lookIfDue();
    window.onbeforeunload = (event) => {
      const atStake =
        this.uploads.sending || this.editor.atStake || (this.unfinished > 0 && !answered);
      if (!atStake || SIGNED_OUT.aborted) return;
      event.preventDefault();
      allowAnotherAnswer();
    };
    part("#picking").hidden = !PICKING;
    part("#pick-all").onclick = () => this.act(() => pick(client, { title: WORDS.lectures }));
    part("#pick-none").onclick = () => this.act(() => pick(client));
  }

  act(work: () => Promise<string | void>, about?: string): void {
    clearNotice();
    this.unfinished++;
    this.turn = this.turn
      .then(work)
      .finally(() => this.unfinished--)
      .then(
        (text) => void (text && say(text)),
        (error) => sayTrouble(error, about),
      );
    void this.refresh();
  }

  refresh(): Promise<void> {
    return (this.turn = this.turn.then(() => this.look()));
  }

  private async look(): Promise<void> {
    this.editor.showOwnChanges();
    try {
      const overview = await this.uploads.look(() => this.client.overview());
      this.lookedAt = performance.now();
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
    // The teacher may yet choose to stay.
    chooser.value = course;
    goSignedIn(address, token);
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
    goSignedIn(new URL(link.href), token);
  };
  await TUS;
  new TeachersPage(new Client(studios, token, course, title, SIGNED_OUT));
}

document.documentElement.lang = LANGUAGE;
document.title = WORDS.manage;
translate(document, WORDS);
ignoreStrayClicks(document.body);
part("#notice button").onclick = clearNotice;
window.onhashchange = () => location.reload();
const { token, refusal } = await findSignIn(say);
if (token) await run(token).catch((error) => setText(part("#outage"), wordsFor(error)));
else setText(part("#outage"), refusal ?? WORDS.findings.signed_out);
