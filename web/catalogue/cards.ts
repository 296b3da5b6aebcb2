import { firstFrame, type Lecture } from "../player/api.js";
import { FRAMES_PER_SECOND } from "../player/core/protocol.js";
import { setText } from "../player/ui/dom.js";
import { formatTime } from "../player/ui/time.js";
import { formatDate, WORDS } from "../player/words/words.js";
import { addressOf, copyOf, part } from "./page.js";
import type { Posters } from "./posters.js";
import type { Progress, Standing } from "./progress.js";

export type Listed = Lecture & { release?: string | null; course_title?: string | null };

const UNSCHEDULED = "9999-12-31T23:59:59Z";

/** Only a teacher's list has a lecture that is not open yet. */
function openingOf({ release }: Listed): string {
  if (!release || Date.parse(release) <= Date.now()) return "";
  return release === UNSCHEDULED ? WORDS.unscheduled : WORDS.opensOn(formatDate(new Date(release)));
}

function factsOf(lecture: Listed, namesCourse: boolean): string {
  const { synthetic, course, course_title, picture, sound, captions } = lecture;
  if (synthetic) return "";
  const facts = [
    namesCourse && (course_title || course),
    !picture && WORDS.soundOnly,
    !sound && WORDS.noSound,
    captions && WORDS.showCaptions,
    openingOf(lecture),
  ];
  return facts.filter(Boolean).join(" · ");
}

/** One list of lectures. A card stays in place, with its poster and the keyboard's focus. */
export class Cards {
  private readonly cards = new Map<number, HTMLElement>();

  constructor(
    private readonly list: HTMLElement,
    private readonly posters: Posters,
    private readonly progress: Progress,
  ) {}

  show(lectures: Listed[], namesCourses = false): void {
    const listed = new Set(lectures.map(({ id }) => id));
    for (const [id, card] of this.cards) {
      if (listed.has(id)) continue;
      card.remove();
      this.cards.delete(id);
    }
    const { list } = this;
    for (const [at, lecture] of lectures.entries()) {
      const card = this.cards.get(lecture.id) ?? this.add(lecture);
      this.fill(card, lecture, namesCourses);
      if (list.children[at] !== card) list.insertBefore(card, list.children[at] ?? null);
    }
    void this.posters.load();
  }

  private add({ id }: Lecture): HTMLElement {
    const card = copyOf("#card");
    part<HTMLAnchorElement>("a", card).href = addressOf({ lecture: id });
    part(".poster", card).style.setProperty("--hue", String((210 + id * 47) % 360));
    this.cards.set(id, card);
    return card;
  }

  private fill(card: HTMLElement, lecture: Listed, namesCourse: boolean): void {
    setText(part(".name", card), lecture.title);
    setText(part(".facts", card), factsOf(lecture, namesCourse));
    setText(part(".length", card), formatTime(lecture.frames - firstFrame(lecture)));
    this.showProgress(card, lecture);
    if (!lecture.picture || card.dataset.recording === String(lecture.recording)) return;
    card.dataset.recording = String(lecture.recording);
    this.posters.want(part("img", card), lecture.id);
  }

  private showProgress(card: HTMLElement, lecture: Lecture): void {
    const { frames } = lecture;
    const left = frames - this.progress.frameIn(lecture);
    const shown: Record<Standing, [words: string, share: number]> = {
      new: ["", 0],
      begun: [
        WORDS.left(formatTime(left + FRAMES_PER_SECOND - 1)),
        1 - left / (frames - firstFrame(lecture)),
      ],
      "skipped through": [WORDS.partlyWatched, 0],
      watched: [WORDS.watched, 1],
    };
    const [words, share] = shown[this.progress.standingIn(lecture)];
    setText(part(".progress", card), words);
    part(".seen", card).hidden = share === 0;
    part(".seen", card).style.setProperty("--share", `${100 * share}%`);
  }
}
