// The page that an edge serves at "/". It uses the player as any course page would.

import { Api, type Lecture } from "../player/api.js";
import type { ConvoyPlayer, Diagnostics } from "../player/player.js";
import { followKeptLink, keepLink, keepLinkIfRefused, linksCanWork } from "./kept-link.js";
import { part, Shelf } from "./shelf.js";
import { findSignIn, signOut } from "./token.js";

const SEARCH_DELAY_MS = 150;
const STREAM_LINE_MS = 500;
const REFRESH_MS = 20_000;

const offersLinks = await linksCanWork();

function describeStream(diagnostics: Diagnostics | undefined): string {
  if (diagnostics?.edge === undefined) return "";
  const { stream, shared, secondsAhead } = diagnostics;
  const ahead = secondsAhead >= 2 ? ` · ${Math.round(secondsAhead)} s buffered` : "";
  if (stream === undefined) return `No stream in use${ahead}`;
  const name = stream.toString(16).slice(-6);
  return `Stream ${name}, ${shared ? "shared with other viewers" : "yours alone"}${ahead}`;
}

function showTitle(lecture: Lecture, shelf: Shelf): void {
  document.title = part("#title").textContent = lecture.title;
  shelf.update(lecture);
}

/** Once a link's moment has played, a reload goes on from the student's place. */
function forgetMoment(): void {
  const address = new URL(location.href);
  address.searchParams.delete("t");
  history.replaceState(history.state, "", address);
}

/** Shows the lecture that the address names, if any. */
function showLecture(token: string, shelf: Shelf): ConvoyPlayer | undefined {
  const id = new URLSearchParams(location.search).get("lecture");
  part("#watch").hidden = id === null;
  part("#stage").replaceChildren();
  part("#title").textContent = "";
  document.title = "Lectures";
  if (id === null) return undefined;
  const player = document.createElement("convoy-player");
  player.setAttribute("lecture", id);
  player.setAttribute("token", token);
  player.toggleAttribute("nolink", !offersLinks);
  player.addEventListener("ready", (event) =>
    showTitle((event as CustomEvent<Lecture>).detail, shelf),
  );
  player.addEventListener("play", forgetMoment);
  part("#stage").append(player);
  player.focus({ preventScroll: true });
  return player;
}

async function run(token: string, launched: boolean): Promise<void> {
  part("#sign-out").hidden = false;
  part("#sign-out").onclick = signOut;
  const api = new Api(new URL(location.href), { token });
  await followKeptLink(api, launched);
  void keepLinkIfRefused(api);
  const shelf = new Shelf(api);
  const search = part<HTMLInputElement>("#search");
  let searchTimer = 0;
  search.oninput = () => {
    clearTimeout(searchTimer);
    searchTimer = window.setTimeout(() => void shelf.search(search.value), SEARCH_DELAY_MS);
  };
  part("#more").onclick = () => void shelf.showMore();
  void shelf.showSamples();

  let player = showLecture(token, shelf);
  const refreshShelf = async (): Promise<void> => {
    await shelf.refresh();
    if (!player) await shelf.learnEdges();
  };
  void refreshShelf();
  const refresh = (): void => void (document.hidden || refreshShelf());
  const refreshTitle = async (): Promise<void> => {
    const shown = player;
    if (document.hidden || !shown?.session) return;
    const path = `lectures/${shown.session.lecture.id}`;
    const lecture = await api.json<Lecture>(path).catch(() => undefined);
    if (lecture && shown === player) showTitle(lecture, shelf);
  };
  document.onvisibilitychange = () => {
    refresh();
    void refreshTitle();
  };
  setInterval(() => {
    // Not otherwise under an open lecture, where a whole class may be waiting for its release.
    if (!player || shelf.outOfReach) refresh();
  }, REFRESH_MS);
  const signIn: unknown = history.state;
  window.onpopstate = () => {
    // That page of the history was opened with another course's token.
    if (history.state !== signIn) return location.reload();
    player = showLecture(token, shelf);
    refresh();
  };
  // Staying on the page keeps the click, without which a browser would play no sound.
  document.body.onclick = (event) => {
    const link = (event.target as Element).closest("a");
    if (!link || event.ctrlKey || event.metaKey || event.shiftKey) return;
    event.preventDefault();
    history.pushState(history.state, "", link.href);
    player = showLecture(token, shelf);
    if (player) void player.play();
    else refresh();
    scrollTo(0, 0);
  };
  setInterval(
    () => (part("#stream").textContent = describeStream(player?.diagnostics)),
    STREAM_LINE_MS,
  );
}

// A link with a new token changes only the fragment, which loads nothing by itself.
window.onhashchange = () => location.reload();
const say = (text: string): void => void (part("#message").textContent = text);
const { token, launched, refusal } = await findSignIn(say);
const advice = token ? "" : keepLink();
say(refusal ?? advice);
if (token) await run(token, launched);
