// A browser's own player of HLS, with its controls, on the fake page.

import type { PlainPlayer } from "../../player/media/plain-player.js";
import type { HlsLibrary } from "../../player/media/hls-library.js";
import type { Session } from "../../player/session.js";
import { type Page, speakEnglish } from "./page.js";

const UPDATE_MS = 200;

export class Video extends EventTarget {
  paused = true;
  seeking = false;
  ended = false;
  textTracks = [];
  /** A mouse button is down on it. */
  active = false;
  /** Its buffer holds the whole lecture, so it needs no edge. */
  buffered = true;
  private time = 0;
  private edge?: string;

  constructor(private readonly page: Page) {
    super();
    this.update();
  }

  get currentTime(): number {
    return this.time;
  }

  set currentTime(time: number) {
    this.time = time;
    this.seeking = true;
    this.tell("seeking");
    this.page.later(() => (this.seeking = false), 20);
  }

  set src(link: string) {
    this.edge = new URL(link).host;
    this.page.later(() => this.tell("loadedmetadata"));
  }

  matches(): boolean {
    return this.active;
  }

  play(): Promise<void> {
    if (this.paused) this.tell("play");
    this.paused = false;
    return new Promise((playing) => this.page.later(playing));
  }

  pause(): void {
    if (!this.paused) this.tell("pause");
    this.paused = true;
  }

  removeAttribute(): void {
    this.edge = undefined;
  }

  load(): void {
    [this.paused, this.time] = [true, 0];
  }

  private tell(type: string): void {
    this.page.later(() => this.dispatchEvent(new Event(type)), 0);
  }

  private update(): void {
    this.page.later(() => this.update(), UPDATE_MS);
    if (this.paused || this.seeking || !this.edge) return;
    if (!this.buffered && this.page.edge(this.edge).state !== "well") return;
    this.time += UPDATE_MS / 1000;
    this.tell("timeupdate");
  }
}

export interface OnHls {
  plain: PlainPlayer;
  video: Video;
  /** What it has said to the student. */
  said: string[];
  close: () => void;
}

export async function fallToHls(page: Page, session: Session): Promise<OnHls> {
  speakEnglish();
  const { PlainPlayer } = await import("../../player/media/plain-player.js");
  const [video, said, lifetime] = [new Video(page), [] as string[], new AbortController()];
  const playing = !session.paused;
  const plain = new PlainPlayer(video as unknown as HTMLVideoElement, session.handOver(), {
    playing,
    library: { load: () => Promise.resolve(undefined) } as HlsLibrary,
    signal: lifetime.signal,
    onEvent() {},
    onTick() {},
    onLinked() {},
    onTrouble: (message) => said.push(message),
    onPlaceUnknown: () => said.push("unknown"),
    onReplaced: () => said.push("replaced"),
  });
  await page.run(500);
  return { plain, video, said, close: () => lifetime.abort() };
}
