import { expiryOf, studentOf } from "../player/claims.js";
import { openChannel } from "../player/storage.js";

const TOKEN = "convoy.token";
const EARLIER = "convoy.earlier";
const TAB = "convoy.tab";
const MOST_SIGN_INS = 20;
// A tab in the background may be slow to wake.
const ASK_OPENER_MS = 2000;

interface SignIn {
  token: string;
  /** Its name, which the tab's history and its links carry. */
  tab: string;
}

/**
 * The token that has arrived, or else the one under which this page of the tab's history was
 * opened, as each course has its own. Only the latest student's are kept.
 */
function keep(arrived: string | null): Partial<SignIn> {
  const tab = crypto.getRandomValues(new Uint32Array(4)).join("-");
  try {
    const kept = JSON.parse(sessionStorage.getItem(EARLIER) ?? "[]") as SignIn[];
    const [token, name] = [sessionStorage.getItem(TOKEN), sessionStorage.getItem(TAB)];
    if (token && name) kept.unshift({ token, tab: name });
    if (!arrived) {
      const own = kept.find((each) => each.tab === history.state);
      return own && expiryOf(own.token) > Date.now() ? own : (kept[0] ?? {});
    }
    const earlier = kept.filter((each) => studentOf(each.token) === studentOf(arrived));
    for (const each of kept) if (!earlier.includes(each)) evictPages(each.tab);
    sessionStorage.setItem(EARLIER, JSON.stringify(earlier.slice(0, MOST_SIGN_INS - 1)));
    sessionStorage.setItem(TOKEN, arrived);
    sessionStorage.setItem(TAB, tab);
  } catch {
    // A browser that blocks other sites' cookies denies storage to a course page's frame.
  }
  return arrived ? { token: arrived, tab } : {};
}

/** For the catalogue that this tab opens next. False if the browser denies storage. */
export function handOver(token: string): boolean {
  keep(token);
  return keep(null).token === token;
}

function channelOf(tab: string): BroadcastChannel | undefined {
  return openChannel(`${TAB}.${tab}`);
}

/**
 * A page that waits in Chromium's cache for Back may never see what the tab has stored since. Any
 * message on its channel makes the browser drop it.
 */
function evictPages(tab: string): void {
  const channel = channelOf(tab);
  channel?.postMessage("");
  channel?.close();
}

async function askTab(tab: string): Promise<string | null> {
  const channel = channelOf(tab);
  if (!channel) return null;
  return new Promise<string | null>((resolve) => {
    channel.onmessage = ({ data }: MessageEvent<string | null>) => data && resolve(data);
    channel.postMessage(null);
    setTimeout(() => resolve(null), ASK_OPENER_MS);
  }).finally(() => channel.close());
}

/** Puts this tab's name into a link that may be about to open in another, and answers that one. */
function serveNewTabs(tab: string, token: string): void {
  const channel = channelOf(tab);
  if (!channel) return;
  channel.onmessage = ({ data }: MessageEvent<string | null>) => data ?? channel.postMessage(token);
  const mark = (event: MouseEvent): void => {
    const link = (event.target as Element).closest("a");
    if (link?.origin !== location.origin) return;
    const stays = event.type === "click" && !event.ctrlKey && !event.metaKey && !event.shiftKey;
    link.hash = stays ? "" : `tab=${tab}`;
  };
  for (const type of ["click", "auxclick", "contextmenu", "dragstart"] as const) {
    document.addEventListener(type, mark, { capture: true });
  }
}

/**
 * The student's token. A launch hands it over, or it arrives as "#token=…", which browsers send to
 * no server, and leaves the address bar at once. It is kept only while a tab is open. A new tab gets
 * it from the tab whose link opened it and from no other, as those may be signed in as someone else.
 */
export async function findToken(): Promise<string | null> {
  const fragment = new URLSearchParams(location.hash.slice(1));
  if (location.hash) history.replaceState(history.state, "", location.pathname + location.search);
  const opener = fragment.get("tab");
  const arrived = fragment.get("token") ?? (opener && (await askTab(opener)));
  const { token, tab } = keep(arrived);
  if (!tab || !token) return null;
  history.replaceState(tab, "");
  serveNewTabs(tab, token);
  // Back may bring the page whole from the browser's cache, after another student has signed in.
  window.addEventListener("pageshow", ({ persisted }) => {
    // With no storage it cannot know of that, and so gives up its token.
    if (!persisted || keep(null).token === token) return;
    document.body.hidden = true;
    location.reload();
  });
  return token;
}
