import type { Environment } from "./environment.js";
import { Backoff, RateLimit } from "./pacing.js";
import type { Message, Save } from "./protocol.js";

const SAVE_INTERVAL_MS = 5000;
const ANSWER_LIMIT_MS = 3000;
const QUORUM_RETRY_MS = 500;
// What is promised for a failover.
const OVERDUE_MS = 3000;
// After a failure, periodic saves leave the store to the recovery for this long.
const RECOVERY_MS = 2000;

/** Keeps the latest position until the store has acknowledged it. */
export class Saver {
  epoch = 0;
  acknowledged?: number;
  unsettled?: number;
  superseded = false;
  /** As the latest answer said. */
  lacksQuorum = false;
  /** The edge waits for a save that names this frame. */
  interrupted?: number;
  private readonly backoff: Backoff;
  private readonly limit = new RateLimit(10, 100);
  private wantedAt = 0;
  /** The oldest wish that no acknowledgement has followed. */
  private waitingSince = Infinity;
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

  get overdue(): boolean {
    return this.environment.now() > this.waitingSince + OVERDUE_MS;
  }

  want(position: number): void {
    if (this.superseded) return;
    this.unsettled = position;
    this.wantedAt = this.sendAt = this.environment.now();
    this.waitingSince = Math.min(this.waitingSince, this.wantedAt);
    this.awaited = 0;
  }

  /** A failure makes all its victims save at once, and they would stay in step for good. */
  fallOutOfStep(): void {
    this.wantedAt -= this.environment.random() * (SAVE_INTERVAL_MS - RECOVERY_MS);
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

  /** The answer to a save that is on its way will not come. */
  onLinkChanged(connected: boolean): void {
    if (this.unsettled === undefined) return;
    this.sendAt = connected ? this.environment.now() : this.backoff.afterFailure(0);
  }

  onAnswer(answer: Message<"saved" | "unsaved">): void {
    this.lacksQuorum = answer.type === "unsaved" && answer.reason === "no_quorum";
    if (answer.type === "saved") {
      if (answer.sequence < this.acknowledgedSequence) return;
      this.acknowledgedSequence = answer.sequence;
      this.acknowledged = answer.position;
      this.epoch = answer.epoch;
      if (answer.sequence === this.awaited) this.unsettled = undefined;
      this.waitingSince = this.unsettled === undefined ? Infinity : this.environment.now();
    } else if (answer.reason === "superseded") {
      this.superseded = true;
      this.unsettled = undefined;
    } else if (answer.sequence === this.awaited) {
      this.sendAt = this.backoff.afterFailure(QUORUM_RETRY_MS);
    }
  }
}
