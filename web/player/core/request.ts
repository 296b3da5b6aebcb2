import type { Environment } from "./environment.js";
import { Link, type LinkEvents } from "./link.js";
import type { Message, Play } from "./protocol.js";

interface Attempt {
  link: Link;
  asked: number;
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
    private readonly hedgeAfter: number,
  ) {}

  get exhausted(): boolean {
    return this.edges.length === 0 && this.attempts.length === 0;
  }

  wasPutTo(link: Link | undefined): boolean {
    return this.attempts.some((attempt) => attempt.link === link);
  }

  advance(present: Link | undefined, events: LinkEvents, handshake: number): void {
    this.started = true;
    for (const { link, dialled } of this.attempts) {
      if (dialled && link.isSilent()) this.giveUpOn(link);
    }
    const now = this.environment.now();
    const edge = this.isTimeToAsk(now, handshake) ? this.edges.shift() : undefined;
    if (edge === undefined) return;
    const message = { type: "play", request: this.id, ...this.play } as const;
    if (present?.edge === edge) {
      present.send(message);
      this.attempts.push({ link: present, asked: now, dialled: false });
    } else {
      const link = new Link(this.environment, edge, message, events);
      this.attempts.push({ link, asked: now, dialled: true });
    }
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

  private isTimeToAsk(now: number, handshake: number): boolean {
    const last = this.attempts.at(-1);
    if (!last) return true;
    // What arrives within a round trip of asking was sent before the request got there.
    const answering = this.attempts.some(({ link, asked }) => link.heard >= asked + handshake);
    return !answering && now >= last.asked + this.hedgeAfter + handshake;
  }
}
