import { NotElected, Unauthorized, exchange, get } from "./api.js";
import type { Moment, Sighting, Status } from "./api.js";
import { Convergence } from "./convergence.js";
import { element, find } from "./dom.js";
import { showHistory, showLectures, showNodes, showPromises, showZones } from "./panels.js";
import { indicators } from "./promises.js";

const TOKEN_KEY = "convoy-admin-token";
const LINK_KEY = "convoy-admin-link";
const ASK = "convoy-token?";
const REFRESH_MS = 900;

const convergence = new Convergence();
let moments: Moment[] = [];
let shown: { status: Status; at: Date } | undefined;

/** No address has a token, as the history would keep it. A link's code is exchanged for one, once. */
async function openLink(): Promise<void> {
  const given = new URLSearchParams(location.hash.slice(1)).get("link");
  if (given !== null) sessionStorage.setItem(LINK_KEY, given);
  if (location.hash) history.replaceState(null, "", location.pathname);
  const code = sessionStorage.getItem(LINK_KEY);
  if (code === null) return;
  const token = await exchange(code);
  sessionStorage.removeItem(LINK_KEY);
  if (token) sessionStorage.setItem(TOKEN_KEY, token);
  else showTroubles("This link opens only once. Sign in with a token.");
}

/** A page gives its token to another director's, which it has opened. */
function passTokenOn({ data, origin, source }: MessageEvent): void {
  const token = sessionStorage.getItem(TOKEN_KEY);
  const links = [...document.querySelectorAll<HTMLAnchorElement>("#troubles a")];
  const linked = links.some((link) => link.origin === origin);
  if (data === ASK && linked && token) (source as Window).postMessage(token, origin);
  else if (source === opener && typeof data === "string") sessionStorage.setItem(TOKEN_KEY, data);
}

async function extendHistory(status: Status, token: string): Promise<void> {
  const now = status.totals;
  const last = moments.at(-1);
  if (!last || last.time < status.history_from || Math.abs(now.time - last.time) > 3) {
    moments = await get<Moment[]>("history", token);
  } else if (now.time > last.time) {
    moments = [...moments.filter((moment) => moment.time >= status.history_from), now];
  }
}

function showTroubles(...troubles: (Node | string)[]): void {
  const items = troubles.map((trouble) => element("li", "", trouble));
  // Redrawing the same words would lose a click on a link, and have them read out again.
  if (items.map((item) => item.textContent).join("") !== find("#troubles").textContent) {
    find("#troubles").replaceChildren(...items);
  }
  find("#problem").hidden = troubles.length === 0;
  document.title = `${troubles.length > 0 ? "Trouble: " : ""}Convoy dashboard`;
}

async function refresh(token: string): Promise<void> {
  const status = await get<Status>("status", token);
  await extendHistory(status, token);
  shown = { status, at: new Date() };
  find("main").hidden = false;
  find("main").classList.remove("stale");
  find("#director").textContent = `Director ${status.director}`;
  const promises = indicators(moments, status);
  const broken = promises.filter(({ verdict }) => verdict === "check");
  showTroubles(
    ...status.troubles,
    ...broken.map(({ promise, evidence }) => `${promise}: ${evidence}.`),
  );
  showHistory(moments, status.totals);
  showPromises(promises);
  showLectures(status.lectures, (chosen) => convergence.choose(chosen.lecture, chosen.speed));
  showZones(status.zones);
  showNodes(status.nodes);

  convergence.follow(status.lectures);
  const lecture = convergence.lecture;
  if (lecture === undefined) return;
  const sightings = await get<Sighting[]>(`streams/${lecture}`, token);
  if (lecture === convergence.lecture) convergence.add(sightings, status.totals.time);
}

function linkToDirector(address: string): HTMLElement {
  const link = element("a", "", `Open the one at ${address}.`);
  link.href = `${location.protocol}//${address}/`;
  return Object.assign(link, { target: "_blank", rel: "opener" });
}

function explain(error: unknown): Node | string {
  if (error instanceof Unauthorized) return "That token is wrong or has expired.";
  if (!(error instanceof NotElected)) {
    const others = (shown?.status.nodes ?? []).flatMap(({ role, name, admin_address }) =>
      role === "director" && name !== shown?.status.director && admin_address
        ? [" ", linkToDirector(admin_address)]
        : [],
    );
    const advice =
      "This director does not answer. Trying again. The command “convoy status” asks every director.";
    return element("span", "", advice, ...others);
  }
  if (!error.elected) return "No director is elected yet. Playback goes on with the last map.";
  return element("span", "", `${error.message} `, linkToDirector(error.elected));
}

function showFailure(error: unknown): void {
  if (error instanceof Unauthorized) sessionStorage.removeItem(TOKEN_KEY);
  const age = shown ? [`The figures below are from ${shown.at.toLocaleString()}.`] : [];
  showTroubles(explain(error), ...age);
  showPromises(indicators([], undefined));
  find("main").classList.add("stale");
}

async function keepRefreshing(): Promise<never> {
  for (;;) {
    const pause = new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
    await openLink().catch(showFailure);
    const token = sessionStorage.getItem(TOKEN_KEY);
    find("#sign-in").hidden = token !== null;
    if (token !== null) await refresh(token).catch(showFailure);
    await pause;
  }
}

find("#sign-in").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, find<HTMLInputElement>("#token").value.trim());
};
window.onmessage = passTokenOn;
(opener as Window | null)?.postMessage(ASK, "*");
void keepRefreshing();
