// The rules of an edge's search through captions (docs/lectures.md), but any part of a word counts:
// many languages join particles, articles or other words to the one that is sought.

const CUES_OF_A_PASSAGE = 5;
const PLAIN_LETTERS: Record<string, string> = {
  ł: "l",
  ø: "o",
  đ: "d",
  ð: "d",
  ħ: "h",
  æ: "ae",
  œ: "oe",
  þ: "th",
  ς: "σ",
};
const LEFT_OUT = /[\u0300-\u036f]|(?=\p{Mn})[\u0590-\u065f]|\u0670|[\u0640\p{Cf}\p{VS}']/gu;
const APOSTROPHE = /['’‘´`ʼ]/gu;
const UNSPACED_LETTER =
  /[\p{sc=Han}\p{sc=Hira}\p{sc=Kana}ー\p{sc=Thai}\p{sc=Laoo}\p{sc=Khmr}\p{sc=Mymr}]/u.source;
const UNSPACED = new RegExp(`${UNSPACED_LETTER}+`, "gu");
const GAP = new RegExp(`(?<=${UNSPACED_LETTER}) (?=${UNSPACED_LETTER})`, "gu");

// As in e-mail or 1,000, and not in 10-20 or 1.5.
const JOINER = /(?<=\p{L})[-‐](?=[\p{L}\p{N}])|(?<=\d)[-‐](?=\p{L})|(?<=\d)[,.](?=\d{3}(?!\d))/gu;
const WORD = /[\p{L}\p{N}\p{M}]+/gu;
const PUNCTUATION = /[^\p{L}\p{N}\p{M}\s]+/gu;

/** Without case and accents. A run in a script with no spaces stands apart. */
function formOf(text: string): string {
  const folded = text
    .replace(APOSTROPHE, "")
    .normalize("NFKD")
    .replace(LEFT_OUT, "")
    .normalize("NFC")
    .toUpperCase()
    .toLowerCase()
    .replace(/[^ -~]/gu, (letter) => PLAIN_LETTERS[letter] ?? letter);
  return folded.replace(UNSPACED, " $& ");
}

/** A word without spaces may have been broken anywhere, but punctuation ends it. */
function spokenIn(text: string): string {
  const words = formOf(text).replace(JOINER, "").replace(PUNCTUATION, " | ");
  return words.trim().replace(/\s+/g, " ").replace(GAP, "");
}

/** The words that a student looks for. */
export class Matches {
  private readonly words: string[];

  constructor(query: string) {
    this.words = [...new Set(formOf(query).match(WORD))];
  }

  /** The lines that have any of the words, in each passage that has them all. */
  among<Line extends { text: string }>(lines: Line[]): Line[] {
    if (this.words.length === 0) return lines;
    const all = lines.map(({ text }) => spokenIn(text));
    const spoken = all.map((own, at) =>
      this.foundIn(own, all.slice(at + 1, at + CUES_OF_A_PASSAGE)),
    );
    const hasAll = (first: number, end: number): boolean =>
      new Set(spoken.slice(first, end).flat()).size === this.words.length;
    let shownUntil = 0;
    return lines.filter((_, first) => {
      if (spoken[first]!.length === 0) return false;
      let end = first + 1;
      while (end < first + CUES_OF_A_PASSAGE && !hasAll(first, end)) ++end;
      if (hasAll(first, end) && !hasAll(first + 1, end)) shownUntil = end;
      return first < shownUntil;
    });
  }

  /** The text, with each word that is found in a <mark>. */
  markedIn(text: string): (Node | string)[] {
    if (this.words.length === 0) return [text];
    return text.split(/([\p{L}\p{N}\p{M}'’‘´`]+)/u).map((part) => {
      if (this.foundIn(spokenIn(part)).length === 0) return part;
      return Object.assign(document.createElement("mark"), { textContent: part });
    });
  }

  /** Those that begin in what one line speaks. One without spaces may end in the `next`. */
  private foundIn(own: string, next: string[] = []): string[] {
    const all = [own, ...next.filter(Boolean)].join(" ").replace(GAP, "");
    return this.words.filter((word) => all.slice(0, own.length + word.length - 1).includes(word));
  }
}
