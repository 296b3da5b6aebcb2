import { formatTime } from "../player/ui/time.js";
import { formatDate } from "../player/words/words.js";
import { type Lecture, type Overview, reachOf } from "./client.js";
import { askFirst } from "./notices.js";
import { reorder } from "./order.js";
import { type Page, part, releaseOf, setText, showList, WORDS } from "./page.js";
import { pick, PICKING } from "./pick.js";

// An edge hears of a new lecture a moment after the studio.
const POSTER_RETRY_MS = 3000;

/** The course's lectures in their order, those that were removed, and those to take over. */
export class LectureList {
  constructor(
    private readonly page: Page,
    private readonly edit: (lecture: Lecture) => void,
  ) {}

  show({ lectures, removed, other_courses }: Overview): void {
    const { page } = this;
    part("#none").hidden = lectures.length > 0;
    showList(
      "#lectures",
      lectures,
      ({ id }) => id,
      (row, _, index) => this.fill(row, lectures, index),
    );
    showList(
      "#removed",
      removed,
      ({ id }) => id,
      (row, lecture) => {
        const { title, undo_until } = lecture;
        setText(part(".name", row), title);
        setText(part(".state", row), WORDS.keptUntil(formatDate(new Date(undo_until!))));
        part("button", row).onclick = () =>
          page.act(
            () => page.client.edit(lecture, { removed: false }).then(() => WORDS.restored),
            title,
          );
      },
    );
    showList(
      "#others",
      other_courses,
      ({ course }) => course,
      (row, { course, title, lectures: count, revision }) => {
        setText(part(".name", row), WORDS.otherCourse(title || course, count));
        const takeOver = (): void =>
          page.act(() =>
            page.client
              .ask("POST", "studio/take-over", { from: course, revision })
              .then(() => WORDS.takenOver),
          );
        part("button", row).onclick = () =>
          askFirst(WORDS.askTakeOver(title || course), WORDS.takeOver, takeOver);
      },
    );
  }

  private fill(row: HTMLElement, lectures: Lecture[], index: number): void {
    const { page } = this;
    const lecture = lectures[index]!;
    const release = releaseOf(lecture);
    const facts = [
      formatTime(lecture.frames - (lecture.trim?.first ?? 0)),
      lecture.trim && WORDS.trimmed,
      lecture.owner !== page.client.course && WORDS.borrowed,
    ];
    setText(part(".name", row), lecture.title);
    setText(part(".facts", row), facts.filter(Boolean).join(" · "));
    setText(part(".badge", row), release.text);
    part(".badge", row).dataset.kind = release.kind;
    part(".actions", row).ariaLabel = lecture.title;
    for (const [button, step] of [
      [".up", -1],
      [".down", 1],
    ] as const) {
      // One that is disabled would lose the focus.
      part(button, row).ariaDisabled = String(!lectures[index + step]);
      part(button, row).onclick = () => page.act(() => this.move(lecture.id, step), lecture.title);
    }
    part(".release", row).hidden = release.kind === "now";
    part(".release", row).onclick = () =>
      page.act(
        () => page.client.edit(lecture, { release: "now" }, reachOf).then(() => WORDS.released),
        lecture.title,
      );
    part(".edit", row).onclick = () => this.edit(lecture);
    part(".pick", row).hidden = !PICKING;
    part(".pick", row).onclick = () => page.act(() => pick(page.client, lecture));
    if (row.dataset.recording === String(lecture.recording)) return;
    row.dataset.recording = String(lecture.recording);
    void this.showPoster(part("img", row), lecture.id, 1);
  }

  // The list on the screen may lack a move that was asked for just before.
  private async move(id: number, step: number): Promise<void> {
    const { client } = this.page;
    const { lectures } = await client.overview();
    const from = lectures.findIndex((lecture) => lecture.id === id);
    if (from < 0 || !lectures[from + step]) return;
    for (const moved of reorder(lectures, from, from + step))
      await client.edit(
        lectures.find((each) => each.id === moved.id)!,
        { order: moved.order },
      );
  }

  private async showPoster(image: HTMLImageElement, id: number, retries: number): Promise<void> {
    const { headers } = this.page.client;
    const poster = await fetch(`v1/lectures/${id}/poster`, { headers })
      .then((response) => (response.ok ? response.blob() : undefined))
      .catch(() => undefined);
    if (poster) {
      URL.revokeObjectURL(image.src);
      [image.src, image.hidden] = [URL.createObjectURL(poster), false];
    } else if (retries > 0) {
      setTimeout(() => void this.showPoster(image, id, retries - 1), POSTER_RETRY_MS);
    }
  }
}
