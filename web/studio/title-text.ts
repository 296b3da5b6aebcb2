import { Refusal } from "./client.js";

const MAX_TITLE_BYTES = 300;

/**
 * Pasted text may have tabs, which become spaces. A studio counts bytes, of which a letter may take
 * several. The refusal holds the part that fits.
 */
export function readTitle(text: string): string {
  const title = text.replace(/\p{Cc}+/gu, " ").trim();
  const { read } = new TextEncoder().encodeInto(title, new Uint8Array(MAX_TITLE_BYTES));
  if (read < title.length) throw new Refusal("long_title", title.slice(0, read));
  return title;
}
