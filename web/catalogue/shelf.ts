import { type Api, HttpError, type Lecture, type Start } from "../player/api.js";
import { claimsOf } from "../player/claims.js";
import { setText } from "../player/ui/dom.js";
import { messageForFinalError, messageForOutage } from "../player/ui/messages.js";
import { preferredLanguage } from "../player/ui/preferences.js";
import { WORDS } from "../player/words/words.js";
import { Cards, type Listed } from "./cards.js";
import { parameter, part } from "./page.js";
import { Posters } from "./posters.js";
import { Progress } from "./progress.js";
import { NOTHING_SPOKEN, showSpoken, type Spoken } from "./spoken.js";

type Page = { lectures: Listed[]; more: boolean };

const SAMPLE_LECTURES = [0, 1, 2, 3];
const MOST_TO_CONTINUE = 2;
// It looks so far into a course for lectures that were begun. Each page is 48 reads of the store.
const MOST_PAGES_TO_CONTINUE = 5;
const UNREAD_CAPTIONS_MS = 1000;

/** The lectures that the student may watch, a page at a time, or those that a search finds. */
export class Shelf {
  /** No edge answered the latest query. */
  outOfReach = false;
  readonly progress: Progress;
  private latestQuery = 0;
  private words = "";
  private pages = 1;
  /** Absent until the first answer. */
  private shown?: Page & { words: string; spoken: Spoken };
  /** The course's lectures beyond the pages that are shown. */
  private further?: Listed[];
  private readonly lists: Record<"lectures" | "begun" | "synthetic", Cards>;

  /** Each lecture's progress is a read of the store, so it is looked up only while `inSight`. */
  constructor(
    private readonly api: Api,
    private readonly inSight: () => boolean,
  ) {
    this.progress = new Progress(api);
    const posters = new Posters(api);
    const cards = (list: string): Cards => new Cards(part(list), posters, this.progress);
    this.lists = {
      lectures: cards("#lectures"),
      begun: cards("#begun"),
      synthetic: cards("#synthetic"),
    };
  }

  search(words: string): Promise<void> {
    if (words !== this.words) this.pages = 1;
    this.words = words;
    return this.refresh();
  }

  /** The keyboard goes on from the first new card. */
  async showMore(): Promise<void> {
    const { children } = part("#lectures");
    const count = children.length;
    ++this.pages;
    await this.refresh();
    if (document.activeElement?.matches("#more, body"))
      children[count]?.querySelector("a")!.focus({ preventScroll: true });
  }

  async refresh(): Promise<void> {
    const query = ++this.latestQuery;
    const { words } = this;
    try {
      const [page, spoken] = await Promise.all([this.fetchPages(this.pages), this.fetchSpoken()]);
      if (query !== this.latestQuery) return;
      this.outOfReach = false;
      this.shown = { ...page, words, spoken };
      this.render();
      setText(part("#message"), this.summary());
      void this.showProgress();
      const again = (): void => void (query === this.latestQuery && this.refresh());
      if (spoken.unread > 0) setTimeout(again, UNREAD_CAPTIONS_MS);
    } catch (error) {
      if (query !== this.latestQuery) return;
      const final = messageForFinalError(error);
      this.outOfReach = final === undefined;
      part("#message").textContent = final ?? messageForOutage(error);
    }
  }

  async showProgress(): Promise<void> {
    if (!this.shown || !this.inSight()) return;
    await this.progress.learn(this.shown.lectures);
    this.render();
    if (!this.shown.more || this.words || !this.hasCourses || parameter("lecture") !== null) return;
    // One that is on offer may have been removed or hidden since.
    if (!this.further || this.progress.unfinished(this.further).length > 0) {
      const all = await this.fetchPages(MOST_PAGES_TO_CONTINUE).catch(() => undefined);
      this.further = all?.lectures.slice(this.shown.lectures.length) ?? this.further;
    }
    await this.progress.learn(this.further ?? []);
    this.render();
  }

  /** The student may have watched what is on the page somewhere else. */
  doubtProgress(): void {
    const { shown, further = [], progress } = this;
    progress.recheck([...(shown?.lectures ?? []), ...progress.unfinished(further)]);
  }

  /** So that a card opens even if the edge that served the page has failed by then. */
  async learnEdges(): Promise<void> {
    const id = this.shown?.lectures[0]?.id;
    if (id === undefined || this.api.knowsEdges) return;
    const start = await this.api.json<Start>(`lectures/${id}/start`).catch(() => undefined);
    if (start) this.api.learnEdges(start.route.bands.flatMap(({ edges }) => edges));
  }

  /**
   * Takes a description that is newer than the list's. At a release a whole class gets one at once,
   * so the list is not asked for again.
   */
  update(lecture: Lecture): void {
    const { shown } = this;
    if (!shown || lecture.synthetic) return;
    const at = shown.lectures.findIndex(({ id }) => id === lecture.id);
    if (at >= 0) shown.lectures[at] = lecture;
    else if (!shown.words && !shown.more) shown.lectures.push(lecture);
    this.render();
    if (!this.outOfReach) setText(part("#message"), this.summary());
  }

  async showSamples(): Promise<void> {
    const asked = SAMPLE_LECTURES.map((id) =>
      this.api.json<Lecture>(`lectures/${id}`).catch(() => []),
    );
    const samples = (await Promise.all(asked)).flat();
    this.lists.synthetic.show(samples);
    part("#samples").hidden = samples.length === 0;
  }

  private get hasCourses(): boolean {
    const { courses } = claimsOf(this.api.token);
    return Array.isArray(courses) && courses.length > 0;
  }

  private render(): void {
    const { lectures, more, words, spoken } = this.shown!;
    const { courses, course_title } = claimsOf(this.api.token);
    const ofOneCourse = Array.isArray(courses) && courses.length === 1;
    const title = ofOneCourse && (course_title || lectures[0]?.course_title);
    if (title) setText(part("#course"), title);
    const watching = parameter("lecture") !== null;
    if (!watching) document.title = part("#course").textContent!;
    const further = (more && this.further) || [];
    const unlisted = further.filter(({ id }) => !lectures.some((listed) => listed.id === id));
    const begun = words || watching ? [] : this.progress.unfinished([...lectures, ...unlisted]);
    this.lists.begun.show(begun.slice(0, MOST_TO_CONTINUE), !ofOneCourse);
    part("#continue").hidden = begun.length === 0;
    const needsHeading = lectures.length > 0 && (words || watching || begun.length > 0);
    setText(part("#listed"), !needsHeading ? "" : words ? WORDS.inTitles : WORDS.allLectures);
    this.lists.lectures.show(lectures, !ofOneCourse);
    setText(
      part("#no-progress"),
      this.progress.failedFor([...lectures, ...unlisted]) ? WORDS.progressUnknown : "",
    );
    part("#more").hidden = !more;
    showSpoken(spoken, words);
  }

  private summary(): string {
    const { lectures, more, words, spoken } = this.shown!;
    if (!words) return lectures.length === 0 ? WORDS.noneYet : "";
    if (spoken.more) return WORDS.moreFound;
    if (spoken.unread > 0) return WORDS.stillSearching;
    const { size } = new Set([...lectures, ...spoken.lectures].map(({ id }) => id));
    return size === 0 ? WORDS.nothingFound : WORDS.found(size) + (more ? "+" : "");
  }

  private async fetchSpoken(): Promise<Spoken> {
    if (!this.words) return NOTHING_SPOKEN;
    const language = preferredLanguage();
    const query = new URLSearchParams({ words: this.words, ...(language && { language }) });
    return this.api.json<Spoken>(`moments?${query.toString()}`);
  }

  private async fetchPages(pages: number): Promise<Page> {
    const parameters = new URLSearchParams({ title: this.words });
    if (this.hasCourses) parameters.set("order", "course");
    const all: Page = { lectures: [], more: true };
    for (let page = 0; page < pages && all.more; ++page) {
      const next = await this.api
        .json<Page>(`lectures?${parameters.toString()}`)
        .catch((error: unknown) => {
          if (page === 0 || !(error instanceof HttpError) || error.status !== 409) throw error;
        });
      // The last page's final lecture has just been hidden or removed.
      if (!next) return this.fetchPages(pages);
      all.lectures.push(...next.lectures);
      all.more = next.more;
      parameters.set("before", String(next.lectures.at(-1)?.id));
    }
    return all;
  }
}
