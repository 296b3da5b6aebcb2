// Who signed in last at this browser, and the key under which its tabs keep their tokens. It can
// only take a sign-in away, and no edge reads it.
// A tab's own storage cannot say: in Chromium a page of its history may see an old copy of that.

import { claimsOf } from "../player/claims.js";

const NAME = "convoy-latest";
const NOBODY = "none";

/** It tells students apart, and does not show the next one an id. No token stands for nobody. */
function markOf(token: string | undefined): string {
  // As for the cluster, a launch and a link with one `sub` are one student, whoever signed them.
  const student = token && claimsOf(token).sub;
  if (!student) return NOBODY;
  const bytes = new TextEncoder().encode(student);
  return String(
    bytes.reduce((mark, byte) => (mark * 1_000_003n + BigInt(byte)) % (2n ** 61n - 1n), 0n),
  );
}

function inCookies(): string[] {
  try {
    return [...document.cookie.matchAll(new RegExp(`(?:^| )${NAME}=([\\w.]+)`, "g"))].map(
      ([, note]) => note!,
    );
  } catch {
    return [];
  }
}

function inStorage(): string[] {
  try {
    const note = localStorage.getItem(NAME);
    return note === null ? [] : [note];
  } catch {
    return [];
  }
}

function notes(): { mark?: string; key?: string }[] {
  const cookies = inCookies();
  return (cookies.length > 0 ? cookies : inStorage()).map((note) => {
    // Release 0.6.0 put a number and a dot first, and a browser may still hold that.
    const [mark, key] = note.slice(note.indexOf(".") + 1).split("_");
    return { mark, key };
  });
}

/** Undefined if the browser keeps no word of anyone, as after it has been closed. */
export function isLatest(token?: string): boolean | undefined {
  const mark = markOf(token);
  return hasMark(`first${mark}`) ? undefined : hasMark(mark);
}

function hasMark(wanted: string): boolean | undefined {
  const all = notes();
  return all.length === 0 ? undefined : all.every(({ mark }) => mark === wanted);
}

/** Ends any sign-in, and keeps the browser for the student of a link that is not yet checked. */
export function reserveFor(link: string): void {
  write(`for${markOf(link)}`);
}

/**
 * The same, in a browser that knew of nobody. It may land just after another tab's sign-in by the
 * same link, so for that student it counts as no word at all.
 */
export function reserveEmptyFor(link: string): void {
  write(`first${markOf(link)}`);
}

export function isReservedFor(link: string): boolean {
  return ["for", "first"].some((kind) => hasMark(kind + markOf(link)));
}

/** A frame may see two, each in a cookie. They are gone once somebody else, or nobody, is latest. */
export function keysOfLatest(): string[] {
  return notes().flatMap(({ key }) => key ?? []);
}

export function makeLatest(token?: string): void {
  const mark = markOf(token);
  const old = notes().find((note) => note.mark === mark)?.key;
  if (old && isLatest(token)) return;
  const key = old ?? crypto.getRandomValues(new BigUint64Array(2)).join("x");
  write(mark === NOBODY ? mark : `${mark}_${key}`);
}

function write(note: string): void {
  try {
    const cookie = `${NAME}=${note}; Secure; SameSite=None`;
    document.cookie = cookie;
    // No Sign out under another site can reach a partitioned cookie. So only a frame that is denied
    // the site's own has one.
    if (inCookies().length > 1) document.cookie = `${cookie}; Partitioned; Max-Age=0`;
    // A tab that does not find its own note has found another tab's.
    const framed = globalThis.top !== globalThis.self;
    if (framed && !inCookies().includes(note)) document.cookie = `${cookie}; Partitioned`;
    if (inCookies().length === 0) localStorage.setItem(NAME, note);
  } catch {
    // The sign-in then lasts as long as its page.
  }
}
