import { FRAMES_PER_SECOND } from "../player/core/protocol.js";
import { Matches } from "../player/ui/matches.js";
import { formatTime } from "../player/ui/time.js";
import { WORDS } from "../player/words/words.js";
import { addressOf, copyOf, part } from "./page.js";

/** The answer to a search through the captions, as docs/lectures.md describes it. */
export interface Spoken {
  lectures: {
    id: number;
    title: string;
    moments: { frame: number; text: string; language: string }[];
  }[];
  more: boolean;
  unread: number;
}

export const NOTHING_SPOKEN: Spoken = { lectures: [], more: false, unread: 0 };

// An edge names no more of one lecture.
const MOST_MOMENTS = 5;

let shown = "";

/** Results that have not changed are left alone, with the keyboard's focus. */
export function showSpoken({ lectures }: Spoken, query: string): void {
  const wanted = JSON.stringify([lectures, query]);
  if (wanted === shown) return;
  shown = wanted;
  const matches = new Matches(query);
  const items = lectures.map(({ id, title, moments }) => {
    const item = copyOf("#speaker");
    part("h3", item).textContent = title;
    for (const { frame, text, language } of moments) {
      const link = item.appendChild(copyOf<HTMLAnchorElement>("#moment"));
      link.href = addressOf({ lecture: id, t: frame / FRAMES_PER_SECOND, captions: language });
      part("time", link).textContent = formatTime(frame);
      part("span", link).lang = language;
      part("span", link).append(...matches.markedIn(text));
    }
    if (moments.length >= MOST_MOMENTS)
      item.appendChild(document.createElement("small")).textContent = WORDS.moreMoments;
    return item;
  });
  part("#moments").replaceChildren(...items);
  part("#spoken").hidden = items.length === 0;
}
