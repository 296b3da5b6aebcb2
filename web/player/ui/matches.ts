/** Text without what a search ignores: case and accents. */
function fold(text: string): string {
  return text
    .normalize("NFKD")
    .replace(/[\u0300-\u036f'’]/g, "")
    .toLowerCase();
}

/** The words that a student looks for. */
export class Matches {
  private readonly words: string[];

  constructor(query: string) {
    this.words = fold(query).match(/[\p{L}\p{N}\p{M}]+/gu) ?? [];
  }

  allIn(text: string): boolean {
    const folded = fold(text);
    return this.words.every((word) => folded.includes(word));
  }

  /** The text, with each word that begins with one of them in a <mark>. */
  markedIn(text: string): (Node | string)[] {
    if (this.words.length === 0) return [text];
    return text.split(/([\p{L}\p{N}\p{M}'’]+)/u).map((part) => {
      if (!this.words.some((word) => fold(part).startsWith(word))) return part;
      return Object.assign(document.createElement("mark"), { textContent: part });
    });
  }
}
