// A link to a moment signs nobody in. The browser that opens one keeps it for the next launch.

import { type Api, HttpError } from "../player/api.js";
import { formatTime, parseTime } from "../player/ui/time.js";
import { WORDS } from "../player/words/words.js";
import { addressOf } from "./page.js";

const COOKIE = "convoy-link";
const KEPT_SECONDS = 3600;

function setCookie(value: string, seconds: number): void {
  document.cookie = `${COOKIE}=${value}; Max-Age=${seconds}; Secure; SameSite=None`;
}

/** False in a course page's frame that is cut off from what the site's own tabs have kept. */
export async function linksCanWork(): Promise<boolean> {
  return (await document.hasStorageAccess?.()) ?? top === self;
}

/** Keeps the page's link, and returns what to tell a student who is not signed in. */
export function keepLink(): string {
  const query = new URLSearchParams(location.search);
  const lecture = query.get("lecture") ?? "";
  if (!/^\d+$/.test(lecture)) return WORDS.openFromCourse;
  const moment = formatTime(parseTime(query.get("t")) ?? 0);
  setCookie(query.has("t") ? `${lecture}@${moment}` : lecture, KEPT_SECONDS);
  return WORDS.linkKept(moment);
}

/** For a tab whose sign-in has run out, or is for another course. */
export async function keepLinkIfRefused(api: Api): Promise<void> {
  const { search } = location;
  const lecture = new URLSearchParams(search).get("lecture") ?? "";
  if (!/^\d+$/.test(lecture)) return;
  const error = await api.json(`lectures/${lecture}`).catch((failure: unknown) => failure);
  if (!(error instanceof HttpError) || error.opensIn !== undefined) return;
  if ([401, 403].includes(error.status) && location.search === search) keepLink();
}

/** It need not be released yet. */
function isPermitted(api: Api, lecture: string): Promise<boolean> {
  return api.json(`lectures/${lecture}`).then(
    () => true,
    (error: unknown) => error instanceof HttpError && error.opensIn !== undefined,
  );
}

/**
 * Puts a kept link into the address, if this student may follow it and chose no other lecture. With
 * no launch, an address that names the lecture is itself a newer link.
 */
export async function followKeptLink(api: Api, launched: boolean): Promise<void> {
  const [, lecture, t] = new RegExp(`${COOKIE}=(\\d+)(?:@([\\d:]+))?`).exec(document.cookie) ?? [];
  const chosen = new URLSearchParams(location.search).get("lecture");
  if (!lecture || (chosen ?? lecture) !== lecture) return;
  if (!chosen && !(await isPermitted(api, lecture))) return;
  setCookie("", 0);
  if (chosen && (!launched || !t)) return;
  history.replaceState(history.state, "", addressOf({ lecture, t }));
}
