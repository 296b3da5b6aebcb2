// Writes what a viewing does as the rows of `convoy load --record`, so one judge fits both players.

import type { Viewing } from "../player/core/viewing.js";

export type Write = (event: string, ...values: (string | number | boolean)[]) => void;
import { crc32 } from "../studio/crc32.js";

type Method = (...args: never[]) => unknown;

/** Has `watcher` make each call of the method, so that it can look before and after. */
function watch<Name extends string, Owner extends Record<Name, Method>>(
  owner: Owner,
  name: Name,
  watcher: (call: () => ReturnType<Owner[Name]>, ...args: Parameters<Owner[Name]>) => unknown,
): void {
  const method: Method = owner[name].bind(owner);
  const watched = (...args: Parameters<Owner[Name]>): unknown =>
    watcher(() => method(...args) as ReturnType<Owner[Name]>, ...args);
  Object.assign(owner, { [name]: watched });
}

/** It looks on, and changes nothing. Begin before any answer has come. */
export class Recorder {
  private feeding = false;
  /** Why the frames are ending, if the connection has not simply closed or fallen silent. */
  private cause?: string;
  private readonly servers = new WeakMap<object, string>();
  private source = "";
  /** Reports the player's next try at a refused action. */
  private retry?: () => void;

  constructor(
    private readonly viewing: Viewing,
    private readonly write: Write,
  ) {
    this.watchActions();
    this.watchFeed();
    this.watchScreen();
  }

  private watchActions(): void {
    const { viewing, write } = this;
    const act = (call: () => void, ...row: Parameters<Write>): void => {
      this.retry = undefined;
      write(...row);
      call();
      if (!viewing.paused && !viewing.jumping) write("absorbed");
      this.noticeHalt();
    };
    watch(
      viewing,
      "pause",
      (call) => viewing.paused || act(call, viewing.ended ? "ended" : "pause"),
    );
    watch(viewing, "resume", (call) => viewing.paused && act(call, "resume"));
    watch(viewing, "seek", (call, frame) => act(call, "seek", Math.max(frame, 0)));
    watch(
      viewing,
      "setSpeed",
      (call, speed) => speed === viewing.speed || act(call, "speed", speed),
    );
    watch(viewing, "stop", (call) => viewing.stopped || act(call, "stop"));
    watch(viewing.feed, "ask", (call, play) => {
      if (play.feed !== false && viewing.jumping) this.retry?.();
      call();
    });
    watch(viewing, "onRefused", (call, reason, wait, cause) => {
      const { awaitsAnswer, paused, position, speed, lecture, id } = viewing;
      const frame = viewing.jumpTarget ?? "";
      call();
      if (!awaitsAnswer || paused || reason === "unreachable") return;
      write("refused", cause ?? reason, 1000 * wait);
      if (!viewing.jumping) return;
      this.retry = (): void => {
        this.retry = undefined;
        if (id === 0) return write("play", lecture, frame, speed);
        write("resume");
        write("speed", speed);
        if (position !== viewing.playhead.position) write("seek", position);
      };
    });
  }

  private watchFeed(): void {
    const { viewing, write } = this;
    const { feed, saver } = viewing;
    watch(feed, "onMessage", (call, link, message) => {
      if (message.type === "detached") this.cause = message.reason;
      if (message.type === "source") this.servers.set(link, message.server);
      call();
      this.cause = undefined;
      this.noticeSource();
    });
    watch(feed, "onClose", (call, link) => {
      if (link === feed["splice"].oldLink) this.cause = "handover_failed";
      call();
      this.cause = undefined;
    });
    watch(viewing, "onAdmitted", (call, play, { frames }) => {
      if (play.feed !== false) {
        const recovery = play.reason === "recover";
        if (!recovery && this.feeding) write("feed_halted");
        write("feed_started", play.frame ?? "", play.speed, frames, recovery);
        this.feeding = true;
      }
      this.servers.delete(feed["link"]!);
      this.source = "";
      this.noticeSource();
      call();
    });
    watch(viewing, "onFrames", (call, { first, stream, payloads }) => {
      this.noticeSource();
      payloads.forEach((each, at) =>
        write("received", first + at, stream, each.length, crc32(each)),
      );
      call();
      this.noticeHalt();
    });
    watch(viewing, "onLost", (call) => {
      this.noticeSource();
      write("feed_lost", this.cause ?? "closed");
      call();
      this.noticeHalt();
    });
    watch(viewing, "onNotice", (call, notice) => {
      if (notice.type === "saved") write("saved", notice.sequence, notice.position);
      if (notice.type === "interrupted") write("feed_lost", "interrupted");
      if (notice.type === "unsaved") {
        // The answer does not repeat the frame of a place that was kept.
        const sent = [...saver["onTheirWay"]].find(([, sequence]) => sequence === notice.sequence);
        if (notice.kept && sent) write("saved", notice.sequence, sent[0]);
        write("unsaved", notice.sequence, notice.reason !== "no_quorum");
      }
      call();
      this.noticeHalt();
    });
    watch(saver, "take", (call) => {
      const save = call();
      if (save) write("save_sent", save.sequence, save.position);
      return save;
    });
    watch(feed, "halt", (call) => {
      call();
      this.endFeed();
    });
  }

  private watchScreen(): void {
    const { place, playhead } = this.viewing;
    watch(place, "advance", (call) => {
      const from = playhead.position;
      const moved = call();
      for (let frame = from; frame < playhead.position; frame++) this.write("shown", frame);
      return moved;
    });
    watch(place, "rewind", (call, frame) => {
      this.write("rewound", frame);
      return call();
    });
  }

  private noticeSource(): void {
    const { feed, stopped } = this.viewing;
    const link = feed["link"];
    // In a handover the old edge serves until its last frame.
    if (!link || feed["splice"].oldLink || stopped) return;
    const source = `${link.edge},${this.servers.get(link) ?? ""}`;
    if (source !== this.source) this.write("served_by", ...source.split(","));
    this.source = source;
  }

  private noticeHalt(): void {
    if (!this.viewing.fed) this.endFeed();
  }

  private endFeed(): void {
    if (this.feeding) this.write("feed_halted");
    this.feeding = false;
  }
}
