import { expiryOf, permitTheSame } from "../player/claims.js";
import { openChannel } from "../player/storage.js";
import { isLatest, makeLatest } from "./latest-student.js";
import { takeLaunch } from "./launch-handover.js";

const NEWEST = "convoy.token";
const CHANNEL = "convoy.tabs";
// A tab in the background may be slow to wake.
const ASK_TABS_MS = 2000;

/** Between the site's open pages. With neither field, it says that somebody has signed in. */
interface Word {
  question?: string;
  token?: string;
}

const channel = openChannel(CHANNEL);

function tell(word: Word): void {
  channel?.postMessage(word);
}

function newestOfTab(): string | undefined {
  try {
    return sessionStorage.getItem(NEWEST) ?? undefined;
  } catch {
    return undefined;
  }
}

function signIn(token: string): void {
  makeLatest(token);
  tell({});
  try {
    sessionStorage.setItem(NEWEST, token);
  } catch {
    // A browser that blocks other sites' cookies denies storage to a course page's frame.
  }
}

/** Each page of the history has the token under which it was opened, as each course has its own. */
function keptToken(): string | undefined {
  const [own, newest] = [history.state as unknown, newestOfTab()].map((token) =>
    typeof token === "string" && isLatest(token) ? token : undefined,
  );
  const renewed = own && newest && expiryOf(own) < Date.now() && permitTheSame(own, newest);
  return renewed ? newest : (own ?? newest);
}

function askTabs(question: string): Promise<string | undefined> {
  if (!channel) return Promise.resolve(undefined);
  return new Promise((resolve) => {
    channel.onmessage = ({ data }: MessageEvent<Word>) => {
      if (data.question === question && data.token) resolve(data.token);
    };
    tell({ question });
    setTimeout(() => resolve(undefined), ASK_TABS_MS);
  });
}

/** Puts this page's name into a link that may be about to open in another tab. */
function markLinks(name: string): void {
  const mark = (event: MouseEvent): void => {
    const link = (event.target as Element).closest("a");
    if (link?.origin !== location.origin) return;
    const stays = event.type === "click" && !event.ctrlKey && !event.metaKey && !event.shiftKey;
    link.hash = stays ? "" : `tab=${name}`;
  };
  for (const type of ["click", "auxclick", "contextmenu", "dragstart"] as const) {
    document.addEventListener(type, mark, { capture: true });
  }
}

/** Answers new tabs, and gives the page up once another student has signed in. */
function watchOver(token: string): void {
  const name = crypto.getRandomValues(new Uint32Array(4)).join("-");
  markLinks(name);
  const leave = (): void => {
    document.body.hidden = true;
    location.reload();
  };
  // Back may bring the page whole from the browser's cache, and it heard nothing there.
  window.addEventListener("pageshow", ({ persisted }) => persisted && !isLatest(token) && leave());
  // A frame's channel reaches no tab.
  document.addEventListener("visibilitychange", () => isLatest(token) === false && leave());
  if (!channel) return;
  channel.onmessage = ({ data }: MessageEvent<Word>) => {
    if (isLatest(token) === false) leave();
    else if (data.question === name) tell({ question: name, token });
  };
}

export interface SignIn {
  token?: string;
  /** It has just come from the course. */
  launched: boolean;
}

/**
 * The token of the student who signed in last at this browser, if this tab has one. A launch hands
 * it over, or a link has "#token=…", which browsers send to no server. A new tab gets it from the
 * page whose link opened it.
 */
export async function findSignIn(): Promise<SignIn> {
  const fragment = new URLSearchParams(location.hash.slice(1));
  if (location.hash) history.replaceState(null, "", location.pathname + location.search);
  const launch = takeLaunch(fragment);
  const fromCourse = fragment.get("token") ?? launch;
  const opener = fragment.get("tab");
  const arrived = fromCourse ?? (opener && (await askTabs(opener)));
  if (arrived) signIn(arrived);
  const token = arrived || keptToken();
  history.replaceState(token ?? null, "");
  if (token) watchOver(token);
  return { token, launched: fromCourse !== undefined };
}
