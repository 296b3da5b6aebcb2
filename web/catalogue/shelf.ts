import { type Api, type Lecture, type Start } from "../player/api.js";
import { messageForFinalError, messageForOutage } from "../player/ui/messages.js";
import { formatTime } from "../player/ui/time.js";
import { Posters } from "./posters.js";

type Listed = Lecture & { release?: string | null };
type Page = { lectures: Listed[]; more: boolean };

const SAMPLE_LECTURES = [0, 1, 2, 3];

export function part<Part extends HTMLElement>(
  selector: string,
  within: ParentNode = document,
): Part {
  return within.querySelector<Part>(selector)!;
}

function factsOf({ synthetic, course, release, picture, sound, captions }: Listed): string {
  if (synthetic) return "";
  // Only a teacher's list has such a lecture.
  const opens = release && Date.parse(release) > Date.now() && new Date(release).toLocaleString();
  const facts = [course, !picture && "Sound only", !sound && "No sound", captions && "Captions"];
  return [...facts, opens && `Opens for students on ${opens}`].filter(Boolean).join(" · ");
}

/** The lectures that the student may watch, a page at a time. */
export class Shelf {
  /** No edge answered the latest query. */
  outOfReach = false;
  private latestQuery = 0;
  private title = "";
  private pages = 1;
  /** Each with the description that it was made from. */
  private cards = new Map<number, { made: string; element: Element }>();

  private readonly posters: Posters;

  constructor(private readonly api: Api) {
    this.posters = new Posters(api);
  }

  search(title: string): Promise<void> {
    this.title = title;
    this.pages = 1;
    return this.refresh();
  }

  showMore(): Promise<void> {
    ++this.pages;
    return this.refresh();
  }

  /** Cards that have not changed stay in place, with their posters and the keyboard's focus. */
  async refresh(): Promise<void> {
    const query = ++this.latestQuery;
    try {
      const { lectures, more } = await this.fetchPages();
      if (query !== this.latestQuery) return;
      this.outOfReach = false;
      const list = part("#lectures");
      const listed = new Set(lectures.map(({ id }) => id));
      for (const [id, { element }] of this.cards) {
        if (listed.has(id)) continue;
        element.remove();
        this.cards.delete(id);
      }
      for (const [at, lecture] of lectures.entries()) {
        const element = this.renew(lecture);
        if (list.children[at] !== element) list.insertBefore(element, list.children[at] ?? null);
      }
      void this.posters.load();
      part("#more").hidden = !more;
      const nothing = this.title ? "No title matches." : "There are no recordings here yet.";
      part("#message").textContent = lectures.length === 0 ? nothing : "";
    } catch (error) {
      if (query !== this.latestQuery) return;
      const final = messageForFinalError(error);
      this.outOfReach = final === undefined;
      part("#message").textContent = final ?? messageForOutage(error);
    }
  }

  /** So that a card opens even if the edge that served the page has failed by then. */
  async learnEdges(): Promise<void> {
    const [id] = this.cards.keys();
    if (id === undefined || this.api.knowsEdges) return;
    const start = await this.api.json<Start>(`lectures/${id}/start`).catch(() => undefined);
    if (start) this.api.learnEdges(start.route.bands.flatMap(({ edges }) => edges));
  }

  /** Takes a description that is newer than the list's. */
  update(lecture: Lecture): void {
    if (this.cards.has(lecture.id)) this.renew(lecture);
    void this.posters.load();
  }

  async showSamples(): Promise<void> {
    const asked = SAMPLE_LECTURES.map((id) => this.api.json<Lecture>(`lectures/${id}`));
    for (const answer of await Promise.allSettled(asked)) {
      if (answer.status === "rejected") continue;
      part("#synthetic").append(this.card(answer.value));
      part("#samples").hidden = false;
    }
  }

  private async fetchPages(): Promise<Page> {
    const parameters = new URLSearchParams({ title: this.title });
    const all: Page = { lectures: [], more: true };
    for (let page = 0; page < this.pages && all.more; ++page) {
      const next = await this.api.json<Page>(`lectures?${parameters.toString()}`);
      all.lectures.push(...next.lectures);
      all.more = next.more;
      parameters.set("before", String(next.lectures.at(-1)?.id));
    }
    return all;
  }

  private renew(lecture: Lecture): Element {
    const made = JSON.stringify([lecture, factsOf(lecture)]);
    const old = this.cards.get(lecture.id);
    if (old?.made === made) return old.element;
    const element = this.card(lecture);
    old?.element.replaceWith(element);
    this.cards.set(lecture.id, { made, element });
    return element;
  }

  private card(lecture: Lecture): Element {
    const card = document.importNode(part<HTMLTemplateElement>("#card").content, true);
    part<HTMLAnchorElement>("a", card).href = `?lecture=${lecture.id}`;
    part(".name", card).textContent = lecture.title;
    part(".facts", card).textContent = factsOf(lecture);
    part(".length", card).textContent = formatTime(lecture.frames);
    part(".poster", card).style.setProperty("--hue", String((210 + lecture.id * 47) % 360));
    if (lecture.picture) this.posters.want(part("img", card), lecture.id);
    return card.firstElementChild!;
  }
}
