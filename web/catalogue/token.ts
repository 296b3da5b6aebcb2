import { delay, HttpError } from "../player/api.js";
import { expiryOf, permitTheSame } from "../player/claims.js";
import { openChannel } from "../player/storage.js";
import { messageForSignIn } from "../player/ui/messages.js";
import { WORDS } from "../player/words/words.js";
import { isLatest, makeLatest } from "./latest-student.js";
import { takeLaunch } from "./launch-handover.js";

const NEWEST = "convoy.token";
const CHANNEL = "convoy.tabs";
// A tab in the background may be slow to wake.
const ASK_TABS_MS = 2000;
const RETRY_MS = 1000;
const WATCH_MS = 1000;

/** Between the site's open pages. An answer has the token. */
interface Word {
  question: string;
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
  try {
    sessionStorage.setItem(NEWEST, token);
  } catch {
    // A browser that blocks other sites' cookies denies storage to a course page's frame.
  }
}

/** In every tab of this browser, and every page of their history. */
export function signOut(): void {
  makeLatest();
  location.replace("./");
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

/** The link's sign-in, which an edge gives once. It throws the reason if it is refused. */
async function exchange(link: string, say: (text: string) => void): Promise<string> {
  // An answer may be lost. Only this page can then ask again.
  const body = String(crypto.getRandomValues(new BigUint64Array(1))[0]);
  const headers = { Authorization: `Bearer ${encodeURIComponent(link)}` };
  for (; ; await delay(RETRY_MS * (1 + Math.random()))) {
    const signal = AbortSignal.timeout(5 * RETRY_MS);
    const [response, text] = await fetch("v1/sign-in", { method: "POST", headers, body, signal })
      .then(async (answer) => [answer, await answer.text()] as const)
      .catch(() => []);
    if (response?.ok) return text;
    if (response?.status === 401 || response?.status === 431) {
      const used = response.headers.get("WWW-Authenticate")?.includes("used_link");
      const ofOpenPage = used && (await askTabs(link));
      if (ofOpenPage) return ofOpenPage;
      throw new Error(messageForSignIn(HttpError.of(response, text)));
    }
    say(WORDS.checkingLink);
  }
}

function cameFrom(link: string, token: string): boolean {
  return token.startsWith(`${link}~`);
}

async function openLink(link: string, say: (text: string) => void): Promise<string> {
  const kept = keptToken();
  if (kept && cameFrom(link, kept)) return kept;
  // Even if the link is refused, somebody else is at the browser.
  if (isLatest(link) === false) makeLatest();
  const token = await exchange(link, say);
  // The wait may have been long enough for the next student to come.
  if (isLatest(token) === false && isLatest() === false) {
    throw new Error(WORDS.somebodyElse);
  }
  return token;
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
  const check = (): unknown => isLatest(token) === false && !document.body.hidden && leave();
  document.addEventListener("visibilitychange", check);
  setInterval(check, WATCH_MS);
  if (!channel) return;
  channel.onmessage = ({ data }: MessageEvent<Word>) => {
    const { question } = data;
    if (data.token || isLatest(token) === false) return;
    if (question === name || cameFrom(question, token)) tell({ question, token });
  };
}

export interface SignIn {
  token?: string;
  /** It has just come from the course. */
  launched: boolean;
  /** Why the link signed nobody in. */
  refusal?: string;
}

/**
 * The token of the student who signed in last at this browser, if this tab has one. A launch hands
 * it over, or a link's "#token=…" is exchanged for it. A new tab gets it from the open page whose
 * link it follows, or which the same link opened. `say` tells the student of a wait.
 */
export async function findSignIn(say: (text: string) => void): Promise<SignIn> {
  const fragment = new URLSearchParams(location.hash.slice(1));
  if (location.hash) history.replaceState(null, "", location.pathname + location.search);
  const [launch, link, opener] = [takeLaunch(fragment), fragment.get("token"), fragment.get("tab")];
  let arrived: string | null | undefined;
  try {
    arrived = link
      ? await openLink(link.trim(), say)
      : (launch ?? (opener && (await askTabs(opener))));
  } catch (error) {
    return { launched: false, refusal: (error as Error).message };
  }
  if (arrived) signIn(arrived);
  const token = arrived || keptToken();
  history.replaceState(token ?? null, "");
  if (token) watchOver(token);
  return { token, launched: Boolean(link ?? launch) };
}
