// Who signed in last at this browser. It can only take a sign-in away, and no edge reads it.
// A tab's own storage cannot say: in Chromium a page of its history may see an old copy of that.

import { studentOf } from "../player/claims.js";

const NAME = "convoy-latest";
const NOBODY = "none";

/** It tells students apart, and does not show the next one an id. No token stands for nobody. */
function markOf(token: string | undefined): string {
  const student = token && studentOf(token);
  if (!student) return NOBODY;
  const bytes = new TextEncoder().encode(student);
  return String(
    bytes.reduce((mark, byte) => (mark * 1_000_003n + BigInt(byte)) % (2n ** 61n - 1n), 0n),
  );
}

function marksInCookies(): string[] {
  try {
    return [...document.cookie.matchAll(new RegExp(`(?:^| )${NAME}=(\\w+)`, "g"))].map(
      ([, mark]) => mark!,
    );
  } catch {
    return [];
  }
}

/** Undefined if the browser keeps no word of anyone, as after it has been closed. */
export function isLatest(token?: string): boolean | undefined {
  const marks = marksInCookies();
  if (marks.length > 0) return marks.every((mark) => mark === markOf(token));
  try {
    const mark = localStorage.getItem(NAME);
    return mark === null ? undefined : mark === markOf(token);
  } catch {
    return undefined;
  }
}

export function makeLatest(token?: string): void {
  try {
    // A frame that is denied the site's own cookie may still have one under its course page.
    for (const scope of ["", "; Partitioned"]) {
      document.cookie = `${NAME}=${markOf(token)}; Secure; SameSite=None${scope}`;
    }
    if (marksInCookies().length === 0) localStorage.setItem(NAME, markOf(token));
  } catch {
    // The sign-in then lasts as long as its page.
  }
}
