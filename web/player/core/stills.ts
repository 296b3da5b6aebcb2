import type { Environment } from "./environment.js";
import { DEFAULT_LIMITS, FrameBuffer } from "./frame-buffer.js";
import type { Ladder } from "./ladder.js";
import { Link, type LinkEvents } from "./link.js";
import { Backoff, RateLimit } from "./pacing.js";
import {
  type EdgeMessage,
  type Frames,
  isFinal,
  NORMAL_SPEED,
  type RefusalReason,
} from "./protocol.js";
import type { Routes } from "./routes.js";
import { GIVE_UP_MS, START_MS } from "./timing.js";

/** One picture, with the frames that decode to it. */
export interface Still {
  frame: number;
  buffer: FrameBuffer;
}

interface Fetch extends Still {
  link: Link;
  rendition: number;
  admittedAt?: number;
}

/**
 * Fetches the picture of a paused screen in the sharpest rendition that fits it. It uses a
 * connection of its own for a moment, so the viewing keeps its stream, its buffer and its place.
 */
export class Stills implements LinkEvents {
  /** Present while it is better than the viewing's own picture. */
  best?: Still;
  private fetch?: Fetch;
  private retryAt = -Infinity;
  private failures = 0;
  private readonly backoff: Backoff;
  // A key that is held down asks for many.
  private readonly dials = new RateLimit(3, START_MS);

  constructor(
    private readonly environment: Environment,
    private readonly routes: Routes,
    private readonly ladder: Ladder,
    private readonly lecture: { id: number; key_interval: number; recording?: number },
    private readonly onFinalRefusal: (reason: RefusalReason) => void,
  ) {
    this.backoff = new Backoff(environment);
  }

  /** The screen stands at `frame`, which `own` may hold. Call this often. */
  follow(frame: number, own: FrameBuffer | undefined, mayFetch: boolean): void {
    const widthIn = (buffer?: FrameBuffer): number =>
      this.ladder.widthOf(buffer?.renditionAt(frame));
    const { best, fetch, ladder } = this;
    if (!best || widthIn(best.buffer) <= widthIn(own)) this.best = undefined;
    else if (best.frame !== frame) this.best = { ...best, frame };
    const { filling } = ladder;
    if (!mayFetch || widthIn(this.best?.buffer ?? own) >= ladder.widthOf(filling)) {
      return this.hangUp();
    }
    if (fetch?.frame !== frame || fetch.rendition !== filling) return this.ask(frame, filling);
    const onItsWay = fetch.admittedAt === undefined ? 0 : ladder.keyFrameTime(filling);
    if (fetch.link.silence.exceeds(GIVE_UP_MS + onItsWay)) this.fail(0);
  }

  clear(): void {
    this.hangUp();
    this.best = undefined;
  }

  onOpen(): void {}

  onMessage(link: Link, message: EdgeMessage | Frames): void {
    const fetch = this.fetch!;
    if (message.type === "admitted") {
      fetch.admittedAt = this.environment.now();
      link.send({ type: "halt", before: fetch.frame + 1 });
    } else if (message.type === "frames") {
      this.onFrames(fetch, message);
    } else if (message.type === "refused" && isFinal(message.reason)) {
      this.fail(Infinity);
      this.onFinalRefusal(message.reason);
    } else if (message.type === "refused" && message.reason === "edge_full") {
      this.fail(message.everywhere ? message.retry_ms : 0);
    } else if (message.type === "refused" || message.type === "detached") {
      this.fail(message.retry_ms);
    } else if (message.type === "interrupted") {
      this.fail(0);
    }
  }

  onClose(): void {
    this.fail(0);
  }

  private ask(frame: number, rendition: number): void {
    this.hangUp();
    const { environment, lecture } = this;
    const now = environment.now();
    const edges = this.routes.choose(frame, NORMAL_SPEED);
    const edge = edges[this.failures % edges.length];
    if (!edge || now < this.retryAt || !this.dials.take(now)) return;
    // Unlike a start, a seek does not look up the student's position.
    const link = new Link(
      environment,
      edge,
      {
        ...{ type: "play", request: 1, reason: "seek", viewing: 1, speed: NORMAL_SPEED },
        ...{ lecture: lecture.id, recording: lecture.recording || undefined, frame, rendition },
      },
      this,
    );
    const buffer = new FrameBuffer(lecture.key_interval, DEFAULT_LIMITS);
    this.fetch = { link, frame, rendition, buffer };
  }

  private onFrames({ frame, buffer, admittedAt = -Infinity }: Fetch, frames: Frames): void {
    buffer.continueFrom(frames.first);
    buffer.append(frames.payloads, frame);
    if (frames.leadIn) return;
    if (buffer.renditionAt(frame) === undefined) return this.fail(0);
    this.ladder.noteBurst(buffer.bytes, this.environment.now() - admittedAt);
    this.best = { frame, buffer };
    this.failures = 0;
    this.hangUp();
  }

  private fail(retry: number): void {
    this.hangUp();
    this.failures++;
    this.retryAt = this.backoff.afterFailure(retry);
  }

  private hangUp(): void {
    this.fetch?.link.close();
    this.fetch = undefined;
  }
}
