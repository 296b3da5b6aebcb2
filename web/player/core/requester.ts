import type { Environment } from "./environment.js";
import { KeptLinks } from "./kept-links.js";
import type { Link, LinkEvents } from "./link.js";
import { RateLimit } from "./pacing.js";
import type { Cause, Message, Play, RefusalReason } from "./protocol.js";
import { Request } from "./request.js";
import type { Choices, Routes } from "./routes.js";
import {
  FIRST_RETRY_MS,
  GIVE_UP_MS,
  QUIET_SPELL_MS,
  REQUEST_GAP_MS,
  SILENCE_MS,
} from "./timing.js";

export type Refusal = RefusalReason | "unreachable";
export interface Refused {
  reason: Refusal;
  retry_ms: number;
  cause?: Cause;
}

/**
 * Makes a viewing's requests, one at a time: chooses their edges, paces them, and remembers what
 * refusals have taught.
 */
export class Requester {
  request?: Request;
  /** The cluster's proof that this viewing is owed its frames. */
  pass = "";
  private readonly kept: KeptLinks;
  /** The last request reached no edge. */
  private unheard = false;
  /** When one last did so. */
  private unheardAt = -Infinity;
  /** An edge has refused the last request for want of room. */
  private turnedAway = false;
  /** So long, an edge that needs no handshake goes first. */
  private clusterFullUntil = -Infinity;
  /** When the last action to be admitted was owed its answer. */
  private admittedBy = -Infinity;
  private readonly limit = new RateLimit(16, REQUEST_GAP_MS);
  private lastRequest = 0;
  private switchAfter = -Infinity;

  constructor(
    private readonly environment: Environment,
    private readonly routes: Routes,
    private readonly events: LinkEvents,
  ) {
    this.kept = new KeptLinks(environment);
  }

  /** For a request that the viewing waits for. A handover or a switch may fail unnoticed. */
  get asking(): boolean {
    const play = this.request?.play;
    return play !== undefined && play.reason !== "handover" && !play.switching;
  }

  get maySwitch(): boolean {
    return !this.request && this.environment.now() >= this.switchAfter;
  }

  hasAsked(link: Link | undefined): boolean {
    return this.request?.wasPutTo(link) ?? false;
  }

  /** Replaces any request. The present connection is `trusted` or `doubted`, if there is one. */
  ask(play: Play, near: number, urgent: boolean, trusted?: Link, doubted?: Link): void {
    const { edges: routed, fallbacks } = this.routes.choices(
      near,
      play.speed,
      trusted?.edge,
      this.unheard,
      !trusted && play.reason === "recover",
    );
    const open = this.kept.newestRefuser ?? trusted;
    if (this.environment.now() < this.clusterFullUntil && open) routed.unshift(open.edge);
    const edges = new Set(routed);
    // A doubted edge keeps the viewer's place, and a second handshake would only crowd a slow link.
    // With no other edge, a new connection is the one cure for a broken one.
    if (doubted && !doubted.silence.exceeds(GIVE_UP_MS) && edges.size > 1)
      edges.delete(doubted.edge);
    const request = this.begin(play, { edges: [...edges], fallbacks }, urgent);
    if (play.after_failure && this.environment.now() < this.admittedBy)
      request.rivalsBy = this.admittedBy;
  }

  /** Keeps a connection to the edge that a recovery from `present` would ask first. */
  standBy({ lecture, speed }: Play, near: number, present: Link): void {
    const { edges } = this.routes.choices(near, speed, undefined, false, true);
    const successor = edges.find((edge) => edge !== present.edge);
    if (successor && !this.request) this.kept.standBy(successor, lecture, this.events);
  }

  askForSwitch(play: Play, present: Link): void {
    this.begin({ ...play, switching: true }, { edges: [present.edge], fallbacks: [] }, false);
  }

  /** Returns the standby, if that leads to the edge and is open. */
  askForHandover(play: Play, edge: string): Link | undefined {
    const standby = this.kept.keepOnlyStandbyTo(edge);
    const request = this.begin(
      { ...play, reason: "handover" },
      { edges: [edge], fallbacks: [] },
      false,
    );
    // Not held back by the rate limit: a late handover is no use.
    request.advance(undefined, this.kept, this.events, this.routes);
    return standby?.opened ? standby : undefined;
  }

  /** Makes a handover's request anew, on the connection that has admitted it. */
  repeatHandover(play: Play, link: Link): void {
    this.kept.keep(link);
    const request = this.begin(play, { edges: [link.edge], fallbacks: [] }, false);
    request.advance(undefined, this.kept, this.events, this.routes);
  }

  withdraw(): void {
    this.request?.finish();
    this.request = undefined;
  }

  withdrawUnawaited(): void {
    if (!this.asking) this.withdraw();
  }

  /** The connections on which a request was refused stay open until this call, or an admission. */
  stopAskingAgain(): void {
    this.kept.closeRefusers();
  }

  close(): void {
    this.withdraw();
    this.kept.closeAll();
  }

  onHeard(): void {
    this.unheard = false;
  }

  forgetFullCluster(): void {
    this.clusterFullUntil = -Infinity;
  }

  /** What has been admitted, unless it was withdrawn. */
  onAdmitted(link: Link, admitted: Message<"admitted">): Request | undefined {
    const { request } = this;
    if (request?.id !== admitted.request) return undefined;
    request.release(link);
    if (request.answerBy < Infinity) this.admittedBy = request.answerBy;
    // If the winner fails too, the victim has no time to wait for these again.
    for (const edge of request.silentEdges(SILENCE_MS)) this.routes.suspect(edge);
    this.withdraw();
    this.onHeard();
    if (request.play.feed !== false) {
      this.kept.onAdmitted();
      this.forgetFullCluster();
    }
    this.pass = admitted.pass ?? this.pass;
    return request;
  }

  /**
   * This and the next return a refusal once it is the answer to what the viewing waits for. With
   * `mustWait`, the edges that have been asked are heard out whatever the reason.
   */
  onRefused(
    link: Link,
    refused: Message<"refused">,
    trusted: Link | undefined,
    mustWait: boolean,
  ): Refused | undefined {
    if (this.request?.id !== refused.request) return undefined;
    this.forgetFullCluster();
    this.onHeard();
    this.turnedAway ||= refused.short_of !== undefined && !refused.cause;
    if (refused.everywhere) {
      this.clusterFullUntil = this.environment.now() + refused.retry_ms + QUIET_SPELL_MS;
      this.kept.closeRefusers();
      this.request.askNoOthers();
    }
    // The cluster is starting. Each other edge would cost a handshake to say the same.
    if (
      refused.cause === "no_stream_server" &&
      this.environment.now() < this.unheardAt + GIVE_UP_MS
    )
      this.request.askNoOthers();
    // One that is cut off serves whoever asks twice, and may then send them back for want of a quorum.
    if (refused.cause === "draining") this.routes.suspect(link.edge);
    if (!this.asking || !this.request.isOnRoute(link.edge)) this.request.giveUpOn(link);
    else if (this.request.release(link)) this.kept.keep(link);
    if (this.asking && refused.also_try) this.request.alsoTry(refused.also_try, this.routes);
    // The replicas may only have paused, so the read has all the time that the action has.
    const unread = refused.reason === "no_quorum";
    if (this.request.takeAsDecline(link.edge, refused, trusted) && !unread) return undefined;
    // An edge whose clock is slow does not find a lecture that has just been released.
    const othersMayAdmit =
      unread ||
      refused.reason === "not_found" ||
      (refused.reason === "edge_full" && !refused.everywhere);
    if (!othersMayAdmit && !mustWait) return this.fail(refused);
    this.request.onEdgeFull(refused, this.routes.handshake);
    return undefined;
  }

  giveUpIfExhausted(): Refused | undefined {
    if (!this.request?.exhausted) return undefined;
    for (const edge of this.request.silentEdges(0)) this.routes.suspect(edge);
    if (this.asking) this.unheard = !this.request.edgeFull;
    if (this.asking && this.unheard) this.unheardAt = this.environment.now();
    return this.fail(this.request.edgeFull ?? { reason: "unreachable", retry_ms: FIRST_RETRY_MS });
  }

  onClose(link: Link): void {
    this.kept.close(link);
    this.request?.giveUpOn(link);
  }

  advance(trusted: Link | undefined): void {
    const { request } = this;
    if (!request || !(request.started || this.limit.take(this.environment.now()))) return;
    request.advance(trusted, this.kept, this.events, this.routes);
  }

  private begin(play: Play, choices: Choices, urgent: boolean): Request {
    this.withdraw();
    const turned_away = (this.turnedAway && play.reason === "start") || undefined;
    this.turnedAway = false;
    const whole = {
      ...play,
      turned_away,
      reports: true,
      few_beats: true,
      pass: this.pass || undefined,
    };
    return (this.request = new Request(
      this.environment,
      ++this.lastRequest,
      whole,
      choices,
      urgent,
      !this.unheard,
    ));
  }

  private fail(refused: Refused): Refused | undefined {
    const { asking } = this;
    if (this.request?.play.switching) this.switchAfter = this.environment.now() + GIVE_UP_MS;
    this.withdraw();
    return asking ? refused : undefined;
  }
}
