import type { Environment } from "./environment.js";
import { Link, type LinkEvents } from "./link.js";
import { Wait } from "./pacing.js";
import type { Message, Play } from "./protocol.js";

// A successor that is greeting thousands of victims is slow, not dead, and so is a phone's
// handshake. Hedging covers an edge that is dead.
const ANSWER_LIMIT_MS = 4000;
const URGENT_HEDGE_MS = 150;
// Asking two edges parts companions, so a request that no viewer's action waits for holds on.
const CALM_HEDGE_MS = 700;

interface Attempt {
  link: Link;
  asked: number;
  wait: Wait;
  /** False for the connection that the viewing already had. */
  dialled: boolean;
}

/** One `play`, put to a list of edges in turn: the next is asked when the others fail or dawdle. */
export class Request {
  started = false;
  /** The answer if no edge has room. */
  edgeFull?: Message<"refused">;
  private attempts: Attempt[] = [];

  constructor(
    private readonly environment: Environment,
    readonly id: number,
    readonly play: Play,
    private readonly edges: string[],
    private readonly urgent: boolean,
  ) {}

  get exhausted(): boolean {
    return this.edges.length === 0 && this.attempts.length === 0;
  }

  wasPutTo(link: Link | undefined): boolean {
    return this.attempts.some((attempt) => attempt.link === link);
  }

  advance(present: Link | undefined, events: LinkEvents, handshake: number): void {
    this.started = true;
    for (const { link, wait } of this.attempts) {
      if (wait.exceeds(ANSWER_LIMIT_MS)) this.giveUpOn(link);
    }
    const now = this.environment.now();
    // Beats are no answer: an edge that cannot hear still sends them.
    if (now < (this.attempts.at(-1)?.asked ?? -Infinity) + this.hedgeAfter(handshake)) return;
    const edge = this.edges.shift();
    if (edge === undefined) return;
    const message = { type: "play", request: this.id, ...this.play } as const;
    const dialled = present?.edge !== edge;
    const link = dialled ? new Link(this.environment, edge, message, events) : present;
    if (!dialled) link.send(message);
    this.attempts.push({ link, dialled, asked: now, wait: new Wait(this.environment) });
  }

  giveUpOn(link: Link): void {
    if (this.attempts.some((attempt) => attempt.link === link && attempt.dialled)) link.close();
    this.attempts = this.attempts.filter((attempt) => attempt.link !== link);
  }

  /** Closes every connection that it opened, except the winner's. */
  finish(winner?: Link): void {
    for (const { link } of this.attempts) {
      if (link !== winner) this.giveUpOn(link);
    }
  }

  private hedgeAfter(handshake: number): number {
    if (!this.urgent) return CALM_HEDGE_MS + handshake;
    // A distant viewer must ask sooner, for the second edge to answer in time.
    return URGENT_HEDGE_MS + Math.max(Math.min(handshake, URGENT_HEDGE_MS - handshake), 0);
  }
}
