import type { Environment } from "./environment.js";
import type { Link } from "./link.js";
import type { Frames, Message } from "./protocol.js";
import type { Routes } from "./routes.js";
import {
  HANDOVER_EARLY_MS,
  LARGEST_STEP_BACK_MS,
  LARGEST_STEP_FORWARD_MS,
  LATE_FRAME_MS,
} from "./timing.js";

const MOST_EARLY_MESSAGES = 100;
/** One late answer spoils two: its own, and the next by the guess that it leaves. */
const MOST_TRIES = 5;

export type StreamNews = Frames | Message<"interrupted" | "rewound" | "detached">;

/**
 * Joins two edges' streams at a handover's frame. First it checks that their schedules agree. Then
 * it keeps the old edge's connection, and holds back what the new edge sends, until that frame.
 */
export class Splice {
  /** Absent unless it has begun. */
  oldLink?: Link;
  boundary = 0;
  /** When the old edge would deliver the offer's frame. */
  private due = 0;
  private offersDelay = 0;
  private openedAt = 0;
  private tries = 0;
  private readonly early: StreamNews[] = [];

  constructor(
    private readonly environment: Environment,
    private readonly routes: Routes,
  ) {}

  onOffer({ due_in_ms = 0 }: Message<"handover">): void {
    this.due = this.environment.now() + due_in_ms;
    this.offersDelay = this.routes.path.delay;
    this.tries = 0;
  }

  /** The new edge's connection is open. Returns when to ask for the frame. */
  onOpen(): number {
    // A delay that held up the offer, and is over, will not hold up the frame.
    const over = this.offersDelay - this.routes.path.delay;
    if (this.tries++ === 0 && over > LATE_FRAME_MS) this.due -= over;
    this.openedAt = this.environment.now();
    return this.due - this.openedAt - this.routes.roundTrip - HANDOVER_EARLY_MS;
  }

  schedulesAgree({ due_in_ms = 0 }: Message<"admitted">): boolean {
    const stepBack = this.environment.now() + due_in_ms - this.due;
    if (stepBack <= LARGEST_STEP_BACK_MS && -stepBack <= LARGEST_STEP_FORWARD_MS) return true;
    // The guess at the round trip was wrong.
    this.routes.roundTrip = this.environment.now() - this.openedAt;
    return false;
  }

  /** After they did not agree: there is time to ask the new edge again. */
  get mayAskAgain(): boolean {
    const left = this.due - this.environment.now();
    return this.tries < MOST_TRIES && this.routes.roundTrip + HANDOVER_EARLY_MS < left;
  }

  begin(oldLink: Link, boundary: number): void {
    this.oldLink = oldLink;
    this.boundary = boundary;
    oldLink.send({ type: "halt", before: boundary });
  }

  /** Drops those of the old edge's frames that the new edge sends. */
  trim(frames: Frames): Frames {
    const wanted = Math.max(this.boundary - frames.first, 0);
    return { ...frames, payloads: frames.payloads.slice(0, wanted) };
  }

  /** False if too many are waiting. */
  holdBack(news: StreamNews): boolean {
    return this.early.push(news) <= MOST_EARLY_MESSAGES;
  }

  /** Closes the old connection, and returns what was held back. */
  end(): StreamNews[] {
    this.oldLink?.close();
    this.oldLink = undefined;
    return this.early.splice(0);
  }
}
