import { en, type Words } from "./en.js";
import { es } from "./es.js";
import { pt } from "./pt.js";

const LANGUAGES = new Map(Object.entries({ en, es, pt }));

/** A launch names the student's in the address. Then comes the page's own, and then the browser's. */
export const LANGUAGE =
  [new URLSearchParams(location.search).get("lang"), document.documentElement.lang]
    .concat(navigator.languages)
    .map((tag) => tag?.toLowerCase().split(/[-_]/)[0] ?? "")
    .find((language) => LANGUAGES.has(language)) ?? "en";

export const WORDS: Words = LANGUAGES.get(LANGUAGE)!;

/** As the student's region writes it, if their browser speaks the page's language. */
export function formatDate(date: Date): string {
  return date.toLocaleString(
    navigator.languages.find((tag) => tag.startsWith(LANGUAGE)) ?? LANGUAGE,
  );
}

/**
 * Gives markup its words. `data-text` names an element's text, and `data-label` its name and its
 * tooltip, to which `data-key` adds the key that does the same.
 */
export function translate(markup: ParentNode, all: object = WORDS): void {
  for (const element of markup.querySelectorAll<HTMLElement>("[data-text], [data-label]")) {
    const { text, label, key } = element.dataset;
    const words = (all as Record<string, string>)[(text ?? label)!]!;
    if (text) element.textContent = words;
    else element.setAttribute("aria-label", words);
    if (element.matches("[type=search]")) element.setAttribute("placeholder", words);
    if (label && element.matches("button, select"))
      element.title = key ? `${words} (${key})` : words;
  }
}
