import type { Api } from "../api.js";
import type { Message } from "../core/protocol.js";
import { Saver, type SaverOptions } from "../core/saver.js";
import { LAST_SAVE_MS } from "../core/timing.js";

const RETRY_CHECK_MS = 250;

const CLOCKS = {
  now: () => performance.now(),
  wallTime: () => Date.now(),
  random: () => Math.random(),
};

/** A viewing in the browser's own player. It has no WebSocket, and posts its saves. */
export class PlainViewing {
  readonly saver: Saver;
  private edge: string;
  /** Someone who leaves before the first frame must not disturb the saved position. */
  private shownAny = false;
  /** Where the video stood when it was last looked at. */
  private lookedAt?: number;
  private stopped = false;
  private endsAt = Infinity;
  private readonly timer = setInterval(() => this.send(), RETRY_CHECK_MS);

  constructor(
    private readonly api: Api,
    private readonly lecture: number,
    options: SaverOptions,
  ) {
    // No edge admits it, so it takes an id of its own.
    options.device.id ??= 1 + Math.floor(Math.random() * (Number.MAX_SAFE_INTEGER - 1));
    const playing = (): boolean => !this.stopped && options.playing();
    this.saver = new Saver(CLOCKS, { ...options, playing });
    this.edge = api.entrance;
  }

  /** The video has played on to there. */
  onPlayed(position: number): void {
    const { lookedAt = position, saver } = this;
    this.lookedAt = position;
    if (position <= lookedAt) return;
    saver.onShown(lookedAt, position);
    const first = !this.shownAny;
    this.shownAny = true;
    if (first || saver.periodicDue) this.save(position);
  }

  onJumped(position: number): void {
    this.lookedAt = position;
  }

  save(position: number): void {
    if (!this.shownAny && this.saver.acknowledged === undefined) return;
    this.saver.want(position);
    this.send();
  }

  /** The last save is repeated for a while, unless another player takes this one's saver over. */
  stop(position: number, { takenOver = false } = {}): void {
    if (this.endsAt !== Infinity) return;
    this.stopped = !takenOver;
    this.save(position);
    this.endsAt = takenOver ? -Infinity : CLOCKS.now() + LAST_SAVE_MS;
  }

  private send(): void {
    const { saver, endsAt } = this;
    if (CLOCKS.now() >= endsAt) return clearInterval(this.timer);
    const save = saver.sendDue && saver.take();
    if (!save) return;
    const { edge } = this;
    const path = `lectures/${this.lecture}/place?viewing=${saver.device.id}`;
    this.api
      .post<Message<"saved" | "unsaved" | "ticket">>(edge, path, { type: "save", ...save })
      .then(
        (answer) => {
          saver.onAnswer(answer);
          this.send();
        },
        () => {
          const others = [...this.api.hosts].filter((host) => host !== edge);
          this.edge = others[Math.floor(Math.random() * others.length)] ?? edge;
          saver.onLinkChanged(false);
        },
      );
  }
}
