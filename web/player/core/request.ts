import type { Environment } from "./environment.js";
import type { KeptLinks } from "./kept-links.js";
import { Link, type LinkEvents } from "./link.js";
import { Wait } from "./pacing.js";
import type { Message, Play } from "./protocol.js";
import type { Choices, Routes } from "./routes.js";
import {
  ANSWER_BY_MS,
  GIVE_UP_MS,
  GIVE_UP_ON_PROXY_MS,
  HEDGE_MS,
  HURRY_MS,
  OUTAGE_RETRY_MS,
  REQUEST_GAP_MS,
  SILENCE_MS,
  START_MS,
} from "./timing.js";

// The range of `within_ms` in the protocol.
const USUAL_WITHIN_MS = 300;
const LEAST_WITHIN_MS = 50;
// Each costs a handshake in every round, also when no edge has room.
const MOST_EXTRAS = 3;

interface Attempt {
  link: Link;
  asked: number;
  wait: Wait;
  limit: number;
  /** False for the connection that the viewing already had. */
  dialled: boolean;
}

/** One `play`, put to a list of edges in turn: the next is asked when the others fail or dawdle. */
export class Request {
  started = false;
  /** The answer if no edge has room. */
  edgeFull?: Message<"refused">;
  /** If it repeats an action that has used up part of its time, rivals are asked sooner. */
  rivalsBy?: number;
  private attempts: Attempt[] = [];
  /** Still to be asked. */
  private edges: string[];
  private route: string[];
  private fallbacks: string[];
  private readonly decliners = new Set<string>();
  private readonly extras = new Set<string>();
  /** The latest edge was asked because an earlier one was silent. */
  private hedged = false;
  /** Infinity unless an action waits for it. */
  answerBy: number;
  private refuseAt: number;
  private readonly began: number;
  /** What the action had spent of its time by then. */
  private spent = 0;

  constructor(
    private readonly environment: Environment,
    readonly id: number,
    readonly play: Play,
    { edges, fallbacks }: Choices,
    private readonly urgent: boolean,
    /** False if the last request reached no edge. */
    private readonly hurries: boolean,
  ) {
    [this.edges, this.route, this.fallbacks] = [[...edges], edges, fallbacks];
    this.began = environment.now();
    this.answerBy = urgent ? environment.now() + ANSWER_BY_MS : Infinity;
    this.refuseAt = urgent ? this.answerBy : environment.now() + SILENCE_MS + USUAL_WITHIN_MS;
  }

  /** For an urgent request, before it has started. */
  reckonFrom(actedAt: number): void {
    this.spent = this.began - actedAt;
    this.answerBy = this.refuseAt = actedAt + ANSWER_BY_MS;
  }

  /** Several edges have been asked, and one that was asked later could not answer in time. */
  needsItsRivals(handshake: number): boolean {
    const answered = this.environment.now() + HEDGE_MS + handshake;
    return this.attempts.length > 1 && answered > this.answerBy;
  }

  /** No edge is left to answer, or one was full and the rest have had their time. */
  get exhausted(): boolean {
    if (this.edgeFull && this.environment.now() >= this.refuseAt) return true;
    return this.edges.length === 0 && this.attempts.length === 0;
  }

  /** Those that were asked at least so long ago, and have not answered. */
  silentEdges(duration: number): string[] {
    const askedBy = this.environment.now() - duration;
    return this.attempts.filter(({ asked }) => asked <= askedBy).map(({ link }) => link.edge);
  }

  wasPutTo(link: Link | undefined): boolean {
    return this.attempts.some((attempt) => attempt.link === link);
  }

  advance(present: Link | undefined, kept: KeptLinks, events: LinkEvents, routes: Routes): void {
    const { started } = this;
    this.started = true;
    for (const { link, wait, limit } of this.attempts) {
      if (wait.exceeds(limit)) this.giveUpOn(link);
    }
    const now = this.environment.now();
    // A stall has cost the promise, so a refusal gains nothing until the rest have had their time.
    const promiseLost = now - this.answerBy > START_MS - ANSWER_BY_MS;
    if (this.edgeFull && this.refuseAt === this.answerBy && promiseLost)
      this.refuseAt = now + routes.handshake + HEDGE_MS;
    // An edge that has failed since the request began must not use up a turn.
    if (started) this.edges.sort((a, b) => +routes.suspects(a) - +routes.suspects(b));
    const [edge] = this.edges;
    if (edge === undefined) return;
    const dialled = present?.edge !== edge;
    const dialling = this.attempts.filter(({ link }) => !link.opened).at(-1);
    const earlier = dialled && !kept.leadsTo(edge) ? dialling : undefined;
    // Beats are no answer: an edge that cannot hear still sends them.
    const hedge = this.hedgeTime(edge, routes);
    if (now < (earlier ? this.dialTime(earlier, hedge, routes.handshake) : hedge)) return;
    this.edges.shift();
    this.hedged = this.attempts.length > 0;
    const { dialsInTurn } = this.environment;
    if (earlier && dialsInTurn) this.giveUpOn(earlier.link);
    const open = dialled ? kept.take(edge) : present;
    // A page that was busy as it loaded guesses a long handshake, which must not cost it the start.
    const handshake = started || routes.timed ? routes.handshake : 0;
    // A kept connection may have opened in one round trip, which then passes for two.
    const way = !dialled || this.environment.isOpen?.(edge) ? routes.roundTrip : handshake;
    const left = Math.max(Math.round(this.refuseAt - now - way), 0);
    // Once the promise is lost, a hasty refusal would only cost another round.
    const within_ms =
      this.urgent && now < this.answerBy && left < USUAL_WITHIN_MS ? left : undefined;
    const message = { type: "play", request: this.id, ...this.play, within_ms } as const;
    const first = this.timed ? ({ type: "beat" } as const) : message;
    const link = open ?? new Link(this.environment, edge, first, events);
    if (!this.timed) open?.send(message);
    // It has just failed, and the others may be back, or accept a new token, long before it is.
    const lastResort =
      started && !dialling && now < this.began + GIVE_UP_MS && routes.suspects(edge);
    const usual = dialsInTurn ? GIVE_UP_ON_PROXY_MS : GIVE_UP_MS;
    const limit = lastResort ? SILENCE_MS + routes.handshake : usual;
    this.attempts.push({ link, dialled, limit, asked: now, wait: new Wait(this.environment) });
  }

  /**
   * A handover of a stream names a time, and a handshake in a crowd may take any time. So it is sent
   * by this call, once its connection is open.
   */
  sendTimed(link: Link, dueInMs: number): void {
    const due_in_ms = Math.max(Math.round(dueInMs), 0);
    link.send({ type: "play", request: this.id, ...this.play, due_in_ms });
  }

  get timed(): boolean {
    return this.play.reason === "handover" && this.play.feed === true;
  }

  /** For an edge that a refusal names. The first few go after the route's, but before suspects. */
  alsoTry(edge: string, routes: Routes): void {
    if (this.extras.size === MOST_EXTRAS || routes.suspects(edge)) return;
    this.dropFallbacks();
    if (this.extras.has(edge) || this.isOnRoute(edge)) return;
    this.extras.add(edge);
    const suspect = this.edges.findIndex((each) => routes.suspects(each));
    this.edges.splice(suspect < 0 ? this.edges.length : suspect, 0, edge);
  }

  isOnRoute(edge: string): boolean {
    return this.route.includes(edge);
  }

  askNoOthers(): void {
    this.edges.length = 0;
  }

  /**
   * A crowded edge has room, and declines a seek only once on a connection. So it is asked again,
   * after the `present` edge if that is next. Returns false for any other refusal.
   */
  takeAsDecline(edge: string, refused: Message<"refused">, present?: Link): boolean {
    const hasRoom =
      refused.reason === "edge_full" && !refused.short_of && !refused.cause && !refused.everywhere;
    const mayAdmitNext = (hasRoom && this.play.reason === "seek") || refused.reason === "no_quorum";
    if (!mayAdmitNext || this.decliners.has(edge)) return false;
    this.decliners.add(edge);
    this.fallbacks = this.fallbacks.filter((each) => each !== edge);
    this.edges.splice(present && this.edges[0] === present.edge ? 1 : 0, 0, edge);
    return true;
  }

  onEdgeFull(refused: Message<"refused">, handshake: number): void {
    if (!this.edgeFull || this.edgeFull.retry_ms < refused.retry_ms) this.edgeFull = refused;
    this.dropFallbacks();
    if (this.play.reason !== "recover") return;
    // Starting over costs a victim more than hearing out the next edge does.
    this.refuseAt = Math.max(this.refuseAt, this.environment.now() + handshake + HEDGE_MS);
  }

  /** Ends the attempt on this connection, and returns it unless it is the present one. */
  release(link: Link): Link | undefined {
    const ended = this.attempts.find((attempt) => attempt.link === link);
    this.attempts = this.attempts.filter((attempt) => attempt !== ended);
    return ended?.dialled ? link : undefined;
  }

  giveUpOn(link: Link): void {
    this.release(link)?.close();
  }

  /** Closes every connection that it still holds. */
  finish(): void {
    for (const { link } of this.attempts) this.giveUpOn(link);
  }

  /** Those not yet asked, now that an edge has answered. */
  private dropFallbacks(): void {
    const unasked = this.edges.filter((edge) => this.fallbacks.includes(edge));
    this.edges = this.edges.filter((edge) => !unasked.includes(edge));
    this.route = this.route.filter((edge) => !unasked.includes(edge));
    this.fallbacks = [];
  }

  /** When another dial may join or replace a handshake that is under way. */
  private dialTime(earlier: Attempt, hedge: number, handshake: number): number {
    // A viewer who is too far away for the promise still has time for a second edge.
    const promised = this.urgent ? Math.max(ANSWER_BY_MS, 3 * handshake) : HURRY_MS;
    const hurry = this.hurries ? promised : 0;
    const { dialsInTurn, handshakeTurn = 0 } = this.environment;
    if (!dialsInTurn)
      return hedge < this.began + hurry ? hedge : Math.max(hedge, earlier.asked + OUTAGE_RETRY_MS);
    // Here the dial cancels that handshake. An action's time is enough for two.
    if (earlier.asked >= this.began + hurry / 2) return Infinity;
    const turn = this.urgent ? ANSWER_BY_MS / 2 : SILENCE_MS;
    return Math.max(hedge, earlier.asked + Math.max(turn, handshakeTurn));
  }

  private hedgeTime(edge: string, routes: Routes): number {
    const { handshake, path } = routes;
    const latest = this.attempts.at(-1);
    const asked = latest?.asked ?? -Infinity;
    if (this.hedged && this.fallbacks.includes(edge)) return asked + REQUEST_GAP_MS;
    // No rival could answer in time, and its handshake would only crowd a slow link.
    const tooFar = HEDGE_MS + handshake + LEAST_WITHIN_MS > ANSWER_BY_MS;
    if (tooFar && this.urgent) return asked + HEDGE_MS + handshake + path.usualDelay;
    const wait = this.hedgeAfter(handshake);
    // A second silent edge has less of the viewer's time to spend, as has one after a slow failure.
    if (this.urgent ? this.attempts.length > 1 : this.hedged) return asked + wait / 4;
    if (!this.urgent && latest && routes.suspects(latest.link.edge))
      return asked + handshake + HEDGE_MS;
    const { rivalsBy = this.refuseAt } = this;
    const lastUseful = this.urgent ? rivalsBy - handshake - LEAST_WITHIN_MS : Infinity;
    return Math.max(Math.min(lastUseful, asked + wait - this.spent), asked + wait / 4);
  }

  private hedgeAfter(handshake: number): number {
    if (!this.urgent) return Math.max(SILENCE_MS, handshake + 2 * HEDGE_MS);
    // A distant viewer must ask sooner, for the second edge to answer in time.
    return HEDGE_MS + Math.max(Math.min(handshake, HEDGE_MS - handshake), 0);
  }
}
