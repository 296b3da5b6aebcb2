import type { Environment } from "./environment.js";
import { Backoff, RateLimit } from "./pacing.js";
import type { Message, Save } from "./protocol.js";

const SAVE_INTERVAL_MS = 5000;
const ANSWER_LIMIT_MS = 3000;
const QUORUM_RETRY_MS = 500;

/** Keeps the latest position until the store has acknowledged it. */
export class Saver {
  epoch = 0;
  acknowledged?: number;
  unsettled?: number;
  superseded = false;
  /** The edge waits for a save that names this frame. */
  interrupted?: number;
  private readonly backoff: Backoff;
  private readonly limit = new RateLimit(10, 100);
  private wantedAt = 0;
  private sendAt = 0;
  private sequence = 0;
  private awaited = 0;
  private acknowledgedSequence = 0;

  constructor(private readonly environment: Environment) {
    this.backoff = new Backoff(environment);
  }

  get periodicDue(): boolean {
    return this.environment.now() >= this.wantedAt + SAVE_INTERVAL_MS;
  }

  get sendDue(): boolean {
    return this.unsettled !== undefined && this.environment.now() >= this.sendAt;
  }

  want(position: number): void {
    if (this.superseded) return;
    this.unsettled = position;
    this.wantedAt = this.sendAt = this.environment.now();
    this.awaited = 0;
  }

  /** The save to send now, if there is one and saves have not come too thickly. */
  take(): Save | undefined {
    const now = this.environment.now();
    if (this.unsettled === undefined || !this.limit.take(now)) return undefined;
    this.sendAt = now + ANSWER_LIMIT_MS;
    this.awaited = ++this.sequence;
    const { sequence, unsettled: position, interrupted } = this;
    this.interrupted = undefined;
    return { sequence, position, interrupted };
  }

  sendAgain(): void {
    this.sendAt = this.environment.now();
  }

  onAnswer(answer: Message<"saved" | "unsaved">): void {
    if (answer.type === "saved") {
      if (answer.sequence < this.acknowledgedSequence) return;
      this.acknowledgedSequence = answer.sequence;
      this.acknowledged = answer.position;
      this.epoch = answer.epoch;
      if (answer.sequence === this.awaited) this.unsettled = undefined;
    } else if (answer.reason === "superseded") {
      this.superseded = true;
      this.unsettled = undefined;
    } else if (answer.sequence === this.awaited) {
      this.sendAt = this.backoff.afterFailure(QUORUM_RETRY_MS);
    }
  }
}
