import { formatDate, LANGUAGE } from "../player/words/words.js";
import { exactTime, readChapters, readTime, writeChapters } from "./chapter-text.js";
import { type Edit, type Lecture, reachOf, Refusal } from "./client.js";
import { Figures } from "./figures.js";
import { LectureForm } from "./lecture-form.js";
import { askFirst, clearNotice, sayTrouble, Unsaved } from "./notices.js";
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
import { Preview } from "./preview.js";
import { readTitle } from "./title-text.js";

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

/** As a studio spells it. */
function readLanguage(text: string): string {
  try {
    if (/^[a-z]{2,3}($|[-_])/i.test(text))
      return Intl.getCanonicalLocales(text.replaceAll("_", "-"))[0]!;
  } catch {
    // The rest of it is wrong.
  }
  throw new Refusal("bad_language", text);
}

function fillRelease(lecture: Lecture): void {
  const { kind } = releaseOf(lecture);
  part<HTMLInputElement>(`[value=${kind}]`).checked = true;
  field("at").value = kind === "at" ? localTime(new Date(lecture.release!)) : "";
}

function fillTrim({ trim, frames }: Lecture): void {
  [field("first").value, field("end").value] = [exactTime(trim?.first ?? 0), exactTime(frames)];
}

/** By the field of a lecture that each saves. */
type Forms = Record<"title" | "release" | "trim" | "chapters" | "downloads", LectureForm>;

function formsOf(lecture: Lecture): Forms {
  const form = (selector: string, fill: (lecture: Lecture) => void): LectureForm =>
    new LectureForm(selector, fill, lecture);
  return {
    title: form("#about", ({ title }) => (field("title").value = title)),
    release: form("#release", fillRelease),
    trim: form("#trim", fillTrim),
    chapters: form("#chapters", (one) => (field("chapters").value = writeChapters(one.chapters))),
    downloads: form("#downloads", ({ downloads }) => (field("downloads").checked = downloads)),
  };
}

/** `press` reads the form, and throws a Refusal if it cannot. */
function onSubmit(form: string, press: () => void): void {
  part(form).onsubmit = (event) => {
    event.preventDefault();
    clearNotice();
    try {
      press();
    } catch (error) {
      sayTrouble(error);
    }
  };
}

/**
 * One lecture's forms. Each saves only its own fields, and times are those of the whole recording.
 * Work may wait for its turn until another lecture is open, so a press takes all that it needs.
 */
export class Editor {
  private lecture!: Lecture;
  private forms!: Forms;
  /** By language, the lecture in which a track was first shown, as its row shows no replacement. */
  private trackBases = new Map<string, Lecture>();
  /** Caption files whose change is under way. */
  private readonly sentFiles = new Set<File | undefined>();
  /** By lecture, the forms whose saves failed after it was left. */
  private readonly drafts = new Map<number, Partial<Forms>>();
  private readonly figures: Figures;
  private readonly preview: Preview;

  constructor(private readonly page: Page) {
    this.figures = new Figures(page);
    this.preview = new Preview(page.client);
    onSubmit("#about", () => this.save("title", readTitle(field("title").value)));
    onSubmit("#release", () => this.saveRelease());
    onSubmit("#trim", () =>
      this.trim({ first: readTime(field("first").value), end: readTime(field("end").value) }),
    );
    onSubmit("#chapters", () => this.save("chapters", readChapters(field("chapters").value)));
    onSubmit("#downloads", () => this.save("downloads", field("downloads").checked));
    onSubmit("#captions", () => this.addCaptions());
    part("#release").oninput = ({ target }) => {
      if (target === field("at")) part<HTMLInputElement>("[value=at]").checked = true;
    };
    for (const bound of ["first", "end"]) {
      part(`#${bound}-here`).onclick = () => (field(bound).value = exactTime(this.preview.frame));
    }
    part("#chapter-here").onclick = () => {
      field("chapters").value =
        `${field("chapters").value.trim()}\n${exactTime(this.preview.frame)} `.trimStart();
      field("chapters").focus();
    };
    part("#untrim").onclick = () => this.trim(null);
    part("#remove").onclick = () =>
      this.askIfUnsaved(() => this.leave({ removed: true }, WORDS.removedNow));
    part("#unlink").onclick = () =>
      askFirst(WORDS.borrowedHint, WORDS.unlink, () =>
        this.askIfUnsaved(() => this.leave({ unlink: true }, WORDS.unlinked)),
      );
    part("#back").onclick = () => this.askIfUnsaved(() => this.close());
  }

  /** Something typed would be lost with the page. */
  get atStake(): boolean {
    return this.unsaved || this.drafts.size > 0;
  }

  private get unsaved(): boolean {
    if (part("#editor").hidden) return false;
    const file = field("captions").files![0];
    if (file && !this.sentFiles.has(file)) return true;
    return Object.values(this.forms).some((form) => form.unsaved);
  }

  open(listed: Lecture): void {
    const lecture = this.page.client.afterOwnChanges(listed);
    this.forms = formsOf(lecture);
    this.trackBases = new Map();
    this.take(lecture);
    const owned = lecture.owner === this.page.client.course;
    for (const each of document.querySelectorAll<HTMLElement>(".owned")) each.hidden = !owned;
    part("#borrowed").hidden = owned;
    part("#shared").hidden = !owned || lecture.courses.length === 1;
    [field("captions").value, field("language").value] = ["", LANGUAGE];
    [part("#course").hidden, part("#editor").hidden] = [true, false];
    this.showRecording();
    part("#back").focus();
    scrollTo(0, 0);
    this.resumeDrafts();
    void this.catchUp();
  }

  private resumeDrafts(): void {
    if (part("#editor").hidden) return;
    for (const [name, failed] of Object.entries(this.drafts.get(this.lecture.id) ?? {}))
      this.forms[name as keyof Forms].resume(failed);
    this.drafts.delete(this.lecture.id);
  }

  /** The list may be some seconds old. The page itself tells of an outage. */
  private async catchUp(): Promise<void> {
    const { forms } = this;
    part("#editor").ariaBusy = "true";
    const latest = await this.page.client.latest(this.lecture).catch(() => undefined);
    if (forms !== this.forms) return;
    part("#editor").ariaBusy = "false";
    if (!latest || BigInt(latest.revision) <= BigInt(this.lecture.revision)) return;
    this.trackBases = new Map();
    this.offer(latest);
  }

  /** The list's changes may have been under way when the lecture was opened. */
  showOwnChanges(): void {
    if (part("#editor").hidden) return;
    const changed = this.page.client.afterOwnChanges(this.lecture);
    if (changed !== this.lecture) this.offer(changed);
  }

  private offer(changed: Lecture): void {
    const shown = this.lecture;
    if (changed.id !== shown.id || part("#editor").hidden) return;
    this.take(changed);
    for (const form of Object.values(this.forms)) form.offer(changed);
    if (changed.recording !== shown.recording) this.showRecording();
  }

  private askIfUnsaved(leave: () => void): void {
    if (this.unsaved) askFirst(WORDS.unsaved, WORDS.leaveUnsaved, leave);
    else leave();
  }

  private close(): void {
    this.figures.close();
    this.preview.close();
    [part("#course").hidden, part("#editor").hidden] = [false, true];
    document.querySelector<HTMLElement>(`#lectures [data-row="${this.lecture.id}"] .edit`)?.focus();
  }

  private take(lecture: Lecture): void {
    this.lecture = lecture;
    this.trackBases = new Map(
      lecture.caption_tracks.map(({ language }) => [language, this.basisOfTrack(language)]),
    );
    setText(part("#editor h2"), lecture.title);
    part("#untrim").hidden = !lecture.trim;
    showList(
      "#tracks",
      lecture.caption_tracks,
      ({ language }) => language,
      (row, { language }) => {
        const [name, basis] = [nameOfLanguage(language), this.basisOfTrack(language)];
        setText(part(".name", row), name);
        part(".download", row).onclick = () =>
          this.page.act(() => this.downloadCaptions(lecture, language), lecture.title);
        part(".delete", row).onclick = () =>
          askFirst(WORDS.deleteCaptions(name), WORDS.discard, () =>
            this.changeCaptions(basis, language),
          );
      },
    );
  }

  private basisOfTrack(language: string): Lecture {
    return this.trackBases.get(language) ?? this.lecture;
  }

  private showRecording(): void {
    this.preview.open(this.lecture);
    this.figures.open(this.lecture);
  }

  private act(change: () => Promise<Lecture>, textOf: (changed: Lecture) => string): void {
    this.page.act(async () => {
      const changed = await change();
      this.offer(changed);
      return outcomeOf(changed, textOf(changed));
    }, this.lecture.title);
  }

  private save<Name extends keyof Forms>(
    name: Name,
    value: Edit[Name],
    textOf: (changed: Lecture) => string = () => WORDS.saved,
  ): void {
    const [form, { id }] = [this.forms[name], this.lecture];
    const change = form.sending((basis) => {
      const edit = (): Promise<Lecture> =>
        this.page.client.edit(basis, { [name]: value }, (lecture) => lecture[name]);
      return name === "chapters" ? this.preview.showing(basis.id, "", edit) : edit();
    });
    const changeOrKeep = async (): Promise<Lecture> => {
      this.keepDraft(id, name, undefined);
      try {
        return await change();
      } catch (error) {
        if (form === this.forms[name] && !part("#editor").hidden) throw error;
        this.keepDraft(id, name, form);
        throw new Unsaved(error);
      }
    };
    this.act(changeOrKeep, textOf);
  }

  /** With no form, it forgets that one's draft. */
  private keepDraft(id: number, name: keyof Forms, form: LectureForm | undefined): void {
    const kept = { ...this.drafts.get(id), [name]: form };
    if (!form) delete kept[name];
    if (Object.keys(kept).length > 0) this.drafts.set(id, kept);
    else this.drafts.delete(id);
    this.resumeDrafts();
  }

  private saveRelease(): void {
    const { value } = part<HTMLInputElement>("[name=release]:checked");
    if (value !== "at") return this.save("release", value);
    if (!field("at").reportValidity()) return;
    const time = new Date(field("at").value);
    const save = (): void => this.save("release", time.toISOString().replace(".000", ""));
    if (time.getTime() > Date.now()) save();
    else askFirst(WORDS.pastRelease(formatDate(time)), WORDS.releaseNow, save);
  }

  private trim(trim: Edit["trim"]): void {
    this.save("trim", trim, ({ trim: kept }) =>
      kept ? WORDS.trimmedTo(exactTime(kept.first), exactTime(kept.end)) : WORDS.untrimmed,
    );
  }

  private leave(edit: Edit, text: string): void {
    const { lecture, page } = this;
    this.close();
    this.act(
      () => page.client.edit(lecture, edit, reachOf),
      () => text,
    );
  }

  /** With no file, it deletes them. With `ifTaken`, it replaces none, and calls that instead. */
  private changeCaptions(
    lecture: Lecture,
    language: string,
    file?: File,
    ifTaken?: (language: string) => void,
  ): void {
    const change = async (): Promise<Lecture> => {
      const changed = await this.page.client.changeCaptions(lecture, language, file, !ifTaken);
      if (field("captions").files![0] === file) field("captions").value = "";
      return changed;
    };
    this.sentFiles.add(file);
    this.page.act(async () => {
      try {
        const changed = await this.preview.showing(
          lecture.id,
          `/captions?language=${language}`,
          change,
        );
        this.offer(changed);
        const warned = changed.findings?.length;
        return outcomeOf(
          changed,
          warned ? `${WORDS.saved} ${WORDS.findings.captions}` : WORDS.saved,
        );
      } catch (error) {
        if (!ifTaken || !(error instanceof Refusal) || error.code !== "has_captions") throw error;
        return ifTaken(error.detail);
      } finally {
        this.sentFiles.delete(file);
      }
    }, this.lecture.title);
  }

  private addCaptions(): void {
    const language = readLanguage(field("language").value.trim());
    const file = field("captions").files![0]!;
    const { lecture, trackBases } = this;
    const offerToReplace = (track: string): void =>
      askFirst(WORDS.replaceCaptions(nameOfLanguage(track), file.name), WORDS.replace, () =>
        this.changeCaptions(trackBases.get(track) ?? lecture, track, file),
      );
    if (trackBases.has(language)) offerToReplace(language);
    // A studio may spell it otherwise.
    else this.changeCaptions(lecture, language, file, offerToReplace);
  }

  private async downloadCaptions({ id, title }: Lecture, language: string): Promise<void> {
    const text = await this.page.client.ask("GET", `studio/lectures/${id}/captions`, { language });
    offerFile(`${title}.${language}.vtt`, "text/vtt", text);
  }
}
