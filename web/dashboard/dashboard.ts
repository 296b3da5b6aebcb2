import { NotElected, Unauthorized, get } from "./api.js";
import type { Moment, Sighting, Status } from "./api.js";
import { Convergence } from "./convergence.js";
import { element, find } from "./dom.js";
import { showHistory, showLectures, showNodes, showPromises } from "./panels.js";
import { indicators } from "./promises.js";

const TOKEN_KEY = "convoy-admin-token";
const REFRESH_MS = 900;
const HISTORY_SECONDS = 900;

const convergence = new Convergence();
let moments: Moment[] = [];

/** A token in the link's fragment is kept for this tab, and taken out of the address bar. */
function takeTokenFromLink(): void {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token === null) return;
  sessionStorage.setItem(TOKEN_KEY, token);
  history.replaceState(null, "", location.pathname);
}

async function extendHistory(now: Moment, token: string): Promise<void> {
  const last = moments.at(-1);
  if (!last || Math.abs(now.time - last.time) > 3) {
    moments = await get<Moment[]>("history", token);
  } else if (now.time > last.time) {
    moments = [...moments.filter((moment) => now.time - moment.time < HISTORY_SECONDS), now];
  }
}

async function refresh(token: string): Promise<void> {
  const status = await get<Status>("status", token);
  await extendHistory(status.totals, token);
  find("main").hidden = false;
  find("#director").textContent =
    `Director ${status.director}${status.etcd_answers ? "" : ". etcd does not answer"}`;
  const busiest = status.lectures[0];
  showHistory(moments, status.totals);
  showPromises(indicators(moments, busiest));
  showLectures(status.lectures, (chosen) => convergence.show(chosen.lecture, chosen.speed));
  showNodes(status.nodes);

  const typing = document.activeElement === find("#lecture");
  if (convergence.lecture === undefined && busiest && !typing) {
    convergence.show(busiest.lecture, busiest.speed);
  }
  const lecture = convergence.lecture;
  if (lecture === undefined) return;
  const sightings = await get<Sighting[]>(`streams/${lecture}`, token);
  if (lecture === convergence.lecture) convergence.add(sightings);
}

function showProblem(...words: (Node | string)[]): void {
  find("#problem").replaceChildren(...words);
  find("#problem").hidden = words.length === 0;
  find("main").classList.toggle("stale", words.length > 0);
}

function explain(error: unknown, token: string): void {
  if (error instanceof Unauthorized) {
    sessionStorage.removeItem(TOKEN_KEY);
    showProblem("That token is wrong or has expired.");
  } else if (error instanceof NotElected && error.elected) {
    const link = element("a", "", `Open the one at ${error.elected}.`);
    link.href = `http://${error.elected}/#token=${encodeURIComponent(token)}`;
    showProblem(`${error.message} `, link);
  } else if (error instanceof NotElected) {
    showProblem("No director is elected yet. Playback goes on with the last map.");
  } else {
    showProblem(`This director does not answer (${String(error)}). Trying again.`);
  }
}

async function keepRefreshing(): Promise<never> {
  for (;;) {
    const pause = new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
    takeTokenFromLink();
    const token = sessionStorage.getItem(TOKEN_KEY);
    find("#sign-in").hidden = token !== null;
    if (token !== null) {
      await refresh(token).then(
        () => showProblem(),
        (error) => explain(error, token),
      );
    }
    await pause;
  }
}

find("#sign-in").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, find<HTMLInputElement>("#token").value.trim());
};
void keepRefreshing();
