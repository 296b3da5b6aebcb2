import { NotElected, Unauthorized, get } from "./api.js";
import type { Moment, Sighting, Status } from "./api.js";
import { Convergence } from "./convergence.js";
import { element, find } from "./dom.js";
import { showHistory, showLectures, showNodes, showPromises } from "./panels.js";
import { indicators } from "./promises.js";

const TOKEN_KEY = "convoy-admin-token";
const REFRESH_MS = 900;

const convergence = new Convergence();
let moments: Moment[] = [];

/** A token in the link's fragment is kept for this tab, and taken out of the address bar. */
function takeTokenFromLink(): void {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token === null) return;
  sessionStorage.setItem(TOKEN_KEY, token);
  history.replaceState(null, "", location.pathname);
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
  find("main").hidden = false;
  find("main").classList.remove("stale");
  find("#director").textContent = `Director ${status.director}`;
  const busiest = status.lectures[0];
  const promises = indicators(moments, status);
  const broken = promises.filter(({ verdict }) => verdict === "check");
  showTroubles(
    ...status.troubles,
    ...broken.map(({ promise, evidence }) => `${promise}: ${evidence}.`),
  );
  showHistory(moments, status.totals);
  showPromises(promises);
  showLectures(status.lectures, (chosen) => convergence.show(chosen.lecture, chosen.speed));
  showNodes(status.nodes);

  const typing = document.activeElement === find("#lecture");
  if (convergence.lecture === undefined && busiest && !typing) {
    convergence.show(busiest.lecture, busiest.speed);
  }
  const lecture = convergence.lecture;
  if (lecture === undefined) return;
  const sightings = await get<Sighting[]>(`streams/${lecture}`, token);
  if (lecture === convergence.lecture) convergence.add(sightings, status.totals.time);
}

function explain(error: unknown, token: string): Node | string {
  if (error instanceof Unauthorized) return "That token is wrong or has expired.";
  if (!(error instanceof NotElected)) {
    return `This director does not answer (${String(error)}). Trying again.`;
  }
  if (!error.elected) return "No director is elected yet. Playback goes on with the last map.";
  const link = element("a", "", `Open the one at ${error.elected}.`);
  link.href = `${location.protocol}//${error.elected}/#token=${encodeURIComponent(token)}`;
  return element("span", "", `${error.message} `, link);
}

function showFailure(error: unknown, token: string): void {
  if (error instanceof Unauthorized) sessionStorage.removeItem(TOKEN_KEY);
  showTroubles(explain(error, token));
  showPromises(indicators([], undefined));
  find("main").classList.add("stale");
}

async function keepRefreshing(): Promise<never> {
  for (;;) {
    const pause = new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
    takeTokenFromLink();
    const token = sessionStorage.getItem(TOKEN_KEY);
    find("#sign-in").hidden = token !== null;
    if (token !== null) await refresh(token).catch((error) => showFailure(error, token));
    await pause;
  }
}

find("#sign-in").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, find<HTMLInputElement>("#token").value.trim());
};
void keepRefreshing();
