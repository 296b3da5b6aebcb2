import { type Api, delay, type Lecture } from "../player/api.js";
import { LAST_SAVE_MS } from "../player/core/timing.js";
import type { ConvoyPlayer, Diagnostics } from "../player/player.js";
import { setText } from "../player/ui/dom.js";
import { WORDS } from "../player/words/words.js";
import { addressOf, parameter, part, setParameter } from "./page.js";
import type { Shelf } from "./shelf.js";

const DETAILS_MS = 500;
const LAST_SAVE_CHECK_MS = 100;

function describeStream(diagnostics: Diagnostics | undefined): string {
  const { stream, shared, secondsAhead = 0 } = diagnostics ?? {};
  const ahead = secondsAhead >= 2 ? ` · ${WORDS.buffered(Math.round(secondsAhead))}` : "";
  if (stream === undefined) return WORDS.noStream + ahead;
  return (shared ? WORDS.sharedStream : WORDS.ownStream)(stream.toString(16).slice(-6)) + ahead;
}

/** The open lecture. It uses the player as any course page would. */
export class Stage {
  player?: ConvoyPlayer;

  constructor(
    private readonly api: Api,
    private readonly shelf: Shelf,
    private readonly offersLinks: boolean,
  ) {
    setInterval(
      () => setText(part("#stream"), describeStream(this.player?.diagnostics)),
      DETAILS_MS,
    );
  }

  /** Shows the lecture that the address names, if any. */
  follow(): void {
    this.notePlace();
    void this.learnAfterLastSave();
    const id = parameter("lecture");
    part("#watch").hidden = id === null;
    part("#stage").replaceChildren();
    document.title = part("#title").textContent = part("#course").textContent!;
    this.player = id === null ? undefined : part("#stage").appendChild(this.makePlayer(id));
    this.player?.focus({ preventScroll: true });
  }

  notePlace(): void {
    const playback = this.player?.playback;
    const saver = playback?.saver;
    if (!saver || (saver.acknowledged ?? saver.unsettled) === undefined) return;
    const { progress } = this.shelf;
    // The store has this place, and may have a later one from another device.
    const stored = playback.paused && saver.unsettled === undefined;
    // Only the store knows whether a glance is all the progress that there is.
    if (stored || saver.glancing) progress.doubt(playback.lecture.id);
    else progress.note(playback.lecture.id, playback.position);
  }

  /** Of the player that is about to go. Only the store can say whether its lecture is watched now. */
  private async learnAfterLastSave(): Promise<void> {
    const playback = this.player?.playback;
    const saver = playback?.saver;
    if (!saver) return;
    const givenUpAt = performance.now() + LAST_SAVE_MS;
    do await delay(LAST_SAVE_CHECK_MS);
    while (saver.unsettled !== undefined && performance.now() < givenUpAt);
    this.shelf.progress.doubt(playback.lecture.id);
    this.notePlace();
    await this.shelf.showProgress();
  }

  async refreshTitle(): Promise<void> {
    const shown = this.player;
    if (!shown?.session) return;
    const path = `lectures/${shown.session.lecture.id}`;
    const lecture = await this.api.json<Lecture>(path).catch(() => undefined);
    if (lecture && shown === this.player) this.showTitle(lecture);
  }

  private showTitle(lecture: Lecture): void {
    document.title = part("#title").textContent = lecture.title;
    this.shelf.update(lecture);
  }

  private makePlayer(id: string): ConvoyPlayer {
    const player = document.createElement("convoy-player");
    player.setAttribute("lecture", id);
    player.setAttribute("token", this.api.token);
    // The player would leave `?t=` to the lecture before, if that had the same.
    player.setAttribute("start", parameter("t") ?? "");
    player.setAttribute("captions", parameter("captions") ?? "");
    player.setAttribute("link", addressOf({ lecture: id }));
    player.toggleAttribute("skipglances", true);
    player.toggleAttribute("nolink", !this.offersLinks);
    player.addEventListener("ready", (event) =>
      this.showTitle((event as CustomEvent<Lecture>).detail),
    );
    // A reload must not undo the student's own choice.
    player.addEventListener("ready", () => setParameter("captions", ""));
    // Once a link's moment has played, a reload goes on from the student's place.
    player.addEventListener("play", () => setParameter("t", ""));
    const back = { id: "leave", href: addressOf(), textContent: WORDS.allLectures };
    player.append(Object.assign(document.createElement("a"), back));
    return player;
  }
}
