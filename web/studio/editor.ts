import { LANGUAGE } from "../player/words/words.js";
import { exactTime, readChapters, readTime, writeChapters } from "./chapter-text.js";
import type { Edit, Lecture } from "./client.js";
import { Figures } from "./figures.js";
import {
  offerFile,
  outcomeOf,
  type Page,
  part,
  releaseOf,
  setText,
  showList,
  WORDS,
} from "./page.js";

const field = (name: string): HTMLInputElement => part(`#editor [name=${name}]`);

/** As an input of the type datetime-local holds it. */
function localTime(time: Date): string {
  return new Date(time.getTime() - 60_000 * time.getTimezoneOffset()).toISOString().slice(0, 16);
}

function nameOfLanguage(tag: string): string {
  try {
    return `${new Intl.DisplayNames(LANGUAGE, { type: "language" }).of(tag)} (${tag})`;
  } catch {
    return tag;
  }
}

/** One lecture's forms. Each saves only its own fields, and times are those of the whole recording. */
export class Editor {
  private lecture!: Lecture;
  /** The last that the player showed. */
  private frame = 0;
  private readonly figures: Figures;

  constructor(private readonly page: Page) {
    this.figures = new Figures(page);
    const onSubmit = (form: string, work: () => Promise<string>): void => {
      part(form).onsubmit = (event) => {
        event.preventDefault();
        page.act(work);
      };
    };
    onSubmit("#about", () => this.save({ title: field("title").value }));
    onSubmit("#release", () => this.save({ release: this.chosenRelease() }));
    onSubmit("#trim", () =>
      this.trim({ first: readTime(field("first").value), end: readTime(field("end").value) }),
    );
    onSubmit("#chapters", () => this.save({ chapters: readChapters(field("chapters").value) }));
    onSubmit("#downloads", () => this.save({ downloads: field("downloads").checked }));
    onSubmit("#captions", () => this.addCaptions());
    part("#release").oninput = ({ target }) => {
      if (target === field("at")) part<HTMLInputElement>("[value=at]").checked = true;
      field("at").required = part<HTMLInputElement>("[value=at]").checked;
    };
    for (const bound of ["first", "end"]) {
      part(`#${bound}-here`).onclick = () => (field(bound).value = exactTime(this.frame));
    }
    part("#chapter-here").onclick = () => {
      field("chapters").value =
        `${field("chapters").value.trim()}\n${exactTime(this.frame)} `.trimStart();
      field("chapters").focus();
    };
    part("#untrim").onclick = () => page.act(() => this.trim(null));
    part("#remove").onclick = () => page.act(() => this.leave({ removed: true }, WORDS.removedNow));
    part("#unlink").onclick = () => page.act(() => this.leave({ unlink: true }, WORDS.unlinked));
    part("#back").onclick = () => this.close();
  }

  open(lecture: Lecture): void {
    this.take(lecture);
    const owned = lecture.owner === this.page.client.course;
    for (const each of document.querySelectorAll<HTMLElement>(".owned")) each.hidden = !owned;
    part("#borrowed").hidden = owned;
    part("#shared").hidden = !owned || lecture.courses.length === 1;
    field("title").value = lecture.title;
    field("downloads").checked = lecture.downloads;
    const { kind } = releaseOf(lecture);
    part<HTMLInputElement>(`[value=${kind}]`).checked = true;
    field("at").value = kind === "at" ? localTime(new Date(lecture.release!)) : "";
    field("at").required = kind === "at";
    field("chapters").value = writeChapters(lecture.chapters);
    field("language").value = LANGUAGE;
    [part("#course").hidden, part("#editor").hidden] = [true, false];
    this.showTrim();
    part("#back").focus();
    scrollTo(0, 0);
  }

  private close(): void {
    this.figures.close();
    part("#stage").replaceChildren();
    [part("#course").hidden, part("#editor").hidden] = [false, true];
    document.querySelector<HTMLElement>(`#lectures [data-row="${this.lecture.id}"] .edit`)?.focus();
  }

  private take(lecture: Lecture): void {
    this.lecture = lecture;
    setText(part("#editor h2"), lecture.title);
    part("#untrim").hidden = !lecture.trim;
    showList(
      "#tracks",
      lecture.caption_tracks,
      ({ language }) => language,
      (row, { language }) => {
        setText(part(".name", row), nameOfLanguage(language));
        part(".download", row).onclick = () => this.page.act(() => this.downloadCaptions(language));
        part(".delete", row).onclick = () =>
          this.page.act(() => this.changeCaptions("DELETE", language));
      },
    );
  }

  /** False if the teacher has gone on to another lecture meanwhile. */
  private takeChanged(lecture: Lecture): boolean {
    const shown = lecture.id === this.lecture.id && !part("#editor").hidden;
    if (shown) this.take(lecture);
    return shown;
  }

  private showTrim(): void {
    const { id, trim, frames } = this.lecture;
    [field("first").value, field("end").value] = [exactTime(trim?.first ?? 0), exactTime(frames)];
    const player = document.createElement("convoy-player");
    const attributes = {
      lecture: String(id),
      token: this.page.client.token,
      start: "0",
      nolink: "",
    };
    for (const [name, value] of Object.entries(attributes)) player.setAttribute(name, value);
    this.frame = trim?.first ?? 0;
    player.addEventListener(
      "frame",
      (event) => (this.frame = (event as CustomEvent<number>).detail),
    );
    part("#stage").replaceChildren(player);
    this.figures.open(this.lecture);
  }

  private chosenRelease(): string {
    const { value } = part<HTMLInputElement>("[name=release]:checked");
    return value === "at" ? new Date(field("at").value).toISOString().replace(".000", "") : value;
  }

  private async save(edit: Edit): Promise<string> {
    const changed = await this.page.client.edit(this.lecture.id, edit);
    this.takeChanged(changed);
    return outcomeOf(changed);
  }

  private async trim(trim: Edit["trim"]): Promise<string> {
    const changed = await this.page.client.edit(this.lecture.id, { trim });
    if (this.takeChanged(changed)) this.showTrim();
    const kept = changed.trim;
    return outcomeOf(
      changed,
      kept ? WORDS.trimmedTo(exactTime(kept.first), exactTime(kept.end)) : WORDS.untrimmed,
    );
  }

  private async leave(edit: Edit, text: string): Promise<string> {
    this.close();
    return outcomeOf(await this.page.client.edit(this.lecture.id, edit), text);
  }

  private async changeCaptions(method: string, language: string, file?: File): Promise<string> {
    const { client } = this.page;
    const changed = await client.change(method, this.lecture.id, "/captions", { language }, file);
    this.takeChanged(changed);
    return changed.findings?.length ? `${WORDS.saved} ${WORDS.findings.captions}` : WORDS.saved;
  }

  private async addCaptions(): Promise<string> {
    const outcome = await this.changeCaptions(
      "PUT",
      field("language").value.trim(),
      field("captions").files![0],
    );
    field("captions").value = "";
    return outcome;
  }

  private async downloadCaptions(language: string): Promise<void> {
    const path = `studio/lectures/${this.lecture.id}/captions`;
    const text = await this.page.client.ask("GET", path, { language });
    offerFile(`${this.lecture.title}.${language}.vtt`, "text/vtt", text);
  }
}
