import type { Environment } from "./environment.js";
import { FIRST_RETRY_MS, GIVE_UP_MS, OUTAGE_RETRY_MS, QUIET_SPELL_MS } from "./timing.js";

/** Allows `burst` events at once, and then one per `interval`. */
export class RateLimit {
  private nextAllowed = -Infinity;

  constructor(
    private readonly burst: number,
    private readonly interval: number,
  ) {}

  take(now: number): boolean {
    if (now < this.nextAllowed) return false;
    const credit = (this.burst - 1) * this.interval;
    this.nextAllowed = Math.max(this.nextAllowed, now - credit) + this.interval;
    return true;
  }
}

// Companions must reach a successor together, also when the first successor dies.
const FREE_FAILURES = 2;

/** Delays that grow and spread out while failures keep coming. A quiet spell resets them. */
export class Backoff {
  private failures = 0;
  private failuresWhenAdmitted = 0;
  private inOutage = false;
  private calmAt = -Infinity;

  constructor(private readonly environment: Pick<Environment, "now" | "random">) {}

  /**
   * When to try again. `atLeast` is the edge's wish, and gets jitter of its own. Asking adds no load
   * in an `outage`, so its end is looked for more often.
   */
  afterFailure(atLeast: number, outage = false): number {
    const now = this.environment.now();
    if (now > this.calmAt) this.reset();
    // An outage's failures say nothing of the cluster that has come back.
    if (this.inOutage && !outage) this.failures = Math.min(this.failures, FREE_FAILURES);
    this.inOutage = outage;
    const doublings = this.failures++ - FREE_FAILURES;
    const growing = doublings < 0 ? 0 : Math.min(FIRST_RETRY_MS * 2 ** doublings, GIVE_UP_MS);
    const spread = Math.max(growing, Math.min(atLeast / 2, GIVE_UP_MS));
    let retry = now + atLeast + spread * (0.25 + 0.75 * this.environment.random());
    if (outage) {
      const most = OUTAGE_RETRY_MS * (0.75 + 0.25 * this.environment.random());
      retry = Math.min(retry, now + Math.max(atLeast, most));
    }
    this.calmAt = retry + QUIET_SPELL_MS;
    return retry;
  }

  /** However many tries it took to get in, they now count as one. */
  onAdmitted(): void {
    this.failures = Math.min(this.failures, this.failuresWhenAdmitted + 1);
    this.failuresWhenAdmitted = this.failures;
  }

  reset(): void {
    this.failures = this.failuresWhenAdmitted = 0;
  }
}

const SECOND_LOOK_MS = 50;

/**
 * A wait for an edge. It is over only when a second look, a moment later, agrees: after a page was
 * busy or frozen, its timers can fire before messages that have long been waiting.
 */
export class Wait {
  private readonly since: number;
  private doubtedAt = Infinity;

  constructor(private readonly clock: Pick<Environment, "now">) {
    this.since = clock.now();
  }

  exceeds(limit: number): boolean {
    const now = this.clock.now();
    if (now < this.since + limit - SECOND_LOOK_MS) return false;
    this.doubtedAt = Math.min(this.doubtedAt, now);
    return now >= this.doubtedAt + SECOND_LOOK_MS;
  }
}
