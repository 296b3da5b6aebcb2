// What the parts of the teacher's page share.

import { formatDate, LANGUAGE, translate } from "../player/words/words.js";
import { type Client, type Finding, type Lecture, UNSCHEDULED } from "./client.js";
import { en, type Words } from "./words/en.js";
import { es } from "./words/es.js";
import { pt } from "./words/pt.js";

export const WORDS: Words = { en, es, pt }[LANGUAGE] ?? en;

export interface Page {
  readonly client: Client;
  /**
   * Does what the teacher asked when its turn comes, says the result's text or what went wrong, and
   * looks again. `about` is the title of what it concerns.
   */
  act(work: () => Promise<string | void>, about?: string): void;
  /** Only looks again. */
  refresh(): Promise<void>;
}

export function part<Kind extends HTMLElement = HTMLElement>(
  selector: string,
  within: ParentNode = document,
): Kind {
  return within.querySelector<Kind>(selector)!;
}

export function setText(element: HTMLElement, text: string): void {
  if (element.textContent !== text) element.textContent = text;
}

/**
 * Gives the list a row from its template for each item. Rows stay while their keys do, and with
 * them the focus. A list's section is hidden while it is empty, if that has the class `optional`.
 */
export function showList<Item>(
  selector: string,
  items: Item[],
  keyOf: (item: Item) => string | number,
  fill: (row: HTMLElement, item: Item, index: number) => void,
): void {
  const list = part(selector);
  const focused = document.activeElement as HTMLElement | null;
  const old = new Map(
    [...list.querySelectorAll<HTMLElement>(":scope > li")].map((row) => [row.dataset.row, row]),
  );
  const rows = items.map((item, index) => {
    const key = String(keyOf(item));
    let row = old.get(key);
    if (!row) {
      row = document.importNode(
        part("li", part<HTMLTemplateElement>(`${selector} + template`).content),
        true,
      );
      row.dataset.row = key;
      translate(row, WORDS);
    }
    fill(row, item, index);
    return row;
  });
  if (rows.length !== old.size || rows.some((row, index) => row !== list.children[index])) {
    list.replaceChildren(...rows);
    if (list.contains(focused)) focused?.focus();
  }
  list.closest(".optional")?.toggleAttribute("hidden", items.length === 0);
}

export function offerFile(name: string, type: string, text: string): void {
  const href = URL.createObjectURL(new Blob([text], { type }));
  Object.assign(document.createElement("a"), { href, download: name }).click();
}

export function explain({ code }: Finding): string {
  return WORDS.findings[code as keyof Words["findings"]] ?? WORDS.findings.other;
}

export function releaseOf({ release }: Lecture): { kind: "never" | "at" | "now"; text: string } {
  if (release === UNSCHEDULED) return { kind: "never", text: WORDS.hidden };
  if (!release || Date.parse(release) <= Date.now()) return { kind: "now", text: WORDS.open };
  return { kind: "at", text: WORDS.opens(formatDate(new Date(release))) };
}

/** What to say of a change that was made. */
export function outcomeOf(changed: Lecture, text = WORDS.saved): string {
  return changed.confirmed === false ? `${text} ${WORDS.unconfirmed}` : text;
}
