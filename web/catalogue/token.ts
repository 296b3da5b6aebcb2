import { delay, HttpError } from "../player/api.js";
import { openChannel } from "../player/storage.js";
import { messageForSignIn } from "../player/ui/messages.js";
import { WORDS } from "../player/words/words.js";
import { dropTokens, keepToken, keptToken, passOn } from "./kept-tokens.js";
import {
  isLatest,
  isReservedFor,
  keysOfLatest,
  makeLatest,
  reserveEmptyFor,
  reserveFor,
} from "./latest-student.js";
import { takeLaunch } from "./launch-handover.js";
import { setParameter } from "./page.js";

const CHANNEL = "convoy.tabs";
// A tab in the background may be slow to wake.
const ASK_TABS_MS = 2000;
// The tab that opened the same link a moment sooner may not have its own answer yet.
const ASK_AGAIN_MS = 100;
const RETRY_MS = 1000;
const WATCH_MS = 1000;

/** Between the site's open pages. An answer has the token. */
interface Word {
  question: string;
  token?: string;
}

const channel = openChannel(CHANNEL);
const ending = new AbortController();
/** Once it is aborted, the page does nothing more with its token, and does not ask before it goes. */
export const SIGNED_OUT = ending.signal;

function tell(word: Word): void {
  channel?.postMessage(word);
}

/** The page lives on until its edge sends the next, which a silent one never does. */
function endPage(): void {
  ending.abort();
  document.body.hidden = true;
  for (const player of document.querySelectorAll("convoy-player")) player.remove();
}

/** In every tab of this browser, and every page of their history. */
export function signOut(next: string): void {
  // Or the watch could reload this address, in place of going to the next.
  endPage();
  makeLatest();
  dropTokens();
  location.replace(next);
}

/** To another of the site's pages. Unlike a launch, this can never begin a sign-in that has ended. */
export function goSignedIn(address: URL, token: string): void {
  passOn();
  // A frame may have no storage in which the next page could find the sign-in.
  if (top !== self) address.hash = `carried=${token}`;
  location.replace(address);
}

function carriedToken(fragment: URLSearchParams): string | undefined {
  const token = top !== self && fragment.get("carried");
  return token && isLatest(token) !== false ? token : undefined;
}

function askTabs(question: string): Promise<string | undefined> {
  if (!channel) return Promise.resolve(undefined);
  const asking = setInterval(() => tell({ question }), ASK_AGAIN_MS);
  return new Promise<string | undefined>((resolve) => {
    channel.onmessage = ({ data }: MessageEvent<Word>) => {
      if (data.question === question && data.token) resolve(data.token);
    };
    tell({ question });
    setTimeout(() => resolve(undefined), ASK_TABS_MS);
  }).finally(() => clearInterval(asking));
}

/** The link's sign-in, which an edge gives once. It throws the reason if it is refused. */
async function exchange(link: string, onWait: () => void): Promise<string> {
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
    onWait();
  }
}

function cameFrom(link: string, token: string): boolean {
  return token.startsWith(`${link}~`);
}

async function openLink(link: string, say: (text: string) => void): Promise<string> {
  const kept = await keptToken();
  if (kept && cameFrom(link, kept)) return kept;
  // Even if the link is refused, somebody else is at the browser.
  if (isLatest(link) === false && !isReservedFor(link)) reserveFor(link);
  // The wait may be long enough for a Sign out, or for the next student to come.
  const giveWay = (): void => {
    if (isLatest(link) === false && !isReservedFor(link))
      throw new Error(isLatest() ? WORDS.openFromCourse : WORDS.somebodyElse);
  };
  const token = await exchange(link, () => {
    if (isLatest(link) === undefined && !isReservedFor(link)) reserveEmptyFor(link);
    giveWay();
    say(WORDS.checkingLink);
  });
  giveWay();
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
    endPage();
    location.reload();
  };
  // Back may bring the page whole from the browser's cache, and it heard nothing there.
  window.addEventListener("pageshow", ({ persisted }) => persisted && !isLatest(token) && leave());
  let [key] = keysOfLatest();
  const check = (): void => {
    if (SIGNED_OUT.aborted) return;
    if (isLatest(token) === false) return leave();
    if (key === keysOfLatest()[0]) return;
    // Two tabs that sign in together may each make a key, and only one of them stays.
    [key] = keysOfLatest();
    void keepToken(token).then(passOn);
  };
  document.addEventListener("visibilitychange", check);
  setInterval(check, WATCH_MS);
  if (!channel) return;
  channel.onmessage = ({ data }: MessageEvent<Word>) => {
    const { question } = data;
    if (data.token || isLatest(token) === false) return;
    if (question === name || cameFrom(question, token)) tell({ question, token });
  };
}

/** What they had open would pass for a link that the next student has followed. */
function leaveLastStudentsAddress(): void {
  for (const name of ["lecture", "t", "q"]) setParameter(name, "");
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
      : (launch ?? carriedToken(fragment) ?? (opener && (await askTabs(opener))));
  } catch (error) {
    return { launched: false, refusal: (error as Error).message };
  }
  if (arrived) makeLatest(arrived);
  const token = arrived || (await keptToken());
  if (token) {
    watchOver(token);
    await keepToken(token);
    if (arrived) passOn();
  } else {
    if (history.state !== null) leaveLastStudentsAddress();
    dropTokens();
  }
  return { token, launched: Boolean(link ?? launch) };
}
