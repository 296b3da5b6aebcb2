import { Arrivals } from "./arrivals.js";
import type { Environment } from "./environment.js";
import { KeptLinks } from "./kept-links.js";
import type { Link, LinkEvents } from "./link.js";
import { RateLimit, Wait } from "./pacing.js";
import {
  type EdgeMessage,
  type Frames,
  type Message,
  type Play,
  type RefusalReason,
  type Save,
  STANDARD_RENDITION,
} from "./protocol.js";
import { Request } from "./request.js";
import type { Routes } from "./routes.js";
import * as timing from "./timing.js";

const MOST_EARLY_MESSAGES = 100;

type StreamNews = Frames | Message<"interrupted" | "rewound" | "detached">;
export type Refusal = RefusalReason | "unreachable";
export type Notice = Message<"saved" | "unsaved" | "ticket" | "interrupted" | "rewound">;

/** These may call the feed. */
export interface FeedListener {
  /** The fields that every `play` of this viewing has. */
  identity(): Play;
  /** How long the link may need for the first message of a run. */
  timeToCarry(rendition: number): number;
  onAdmitted(play: Play, admitted: Message<"admitted">): void;
  onRefused(reason: Refusal, retry: number): void;
  /** A lead-in comes whole, with the frames that it leads to. */
  onFrames(frames: Frames, leadIn?: Frames): void;
  /** The frames have stopped, and will not go on without a request. */
  onLost(retry: number): void;
  /** The edge was only slow. The frames go on where they stopped, and no request is needed. */
  onRevived(): void;
  onNotice(notice: Notice): void;
  /** Answers that the old edge owed will not come. */
  onLinkChanged(): void;
}

/**
 * One viewing's connections: the present edge, at most one request, and a handover's old edge. It
 * turns them into one run of frames. Whether and when to ask is the listener's decision.
 */
export class Feed implements LinkEvents {
  flowing = false;
  stream = 0;
  shared = false;
  rendition = STANDARD_RENDITION;
  /** The latest word from the edge is that no stream server can read the frames. */
  unreadable = false;
  /** The latest admission was for an action of the viewer's, and has brought no frame. */
  owesFirstFrame = false;
  private link?: Link;
  /** Has said `edge_stalled` since the last admission. */
  private stalledLink?: Link;
  private request?: Request;
  private readonly kept = new KeptLinks();
  /** So long, an edge that needs no handshake goes first. */
  private clusterFullUntil = -Infinity;
  /** The old edge sends the frames before `boundary`. The new edge's news waits in `early`. */
  private predecessor?: { link: Link; boundary: number; early: StreamNews[] };
  private readonly limit = new RateLimit(16, timing.REQUEST_GAP_MS);
  private readonly arrivals = new Arrivals();
  /** An action is admitted, and nothing of its frames has come. */
  private firstFrame?: { wait: Wait; limit: number };
  /** The edge was last asked to gain time, and may be asked again at `againAt`. */
  private hurry = { asked: false, againAt: -Infinity };
  /** The cluster's proof that this viewing is owed its frames. */
  private pass = "";
  private lastRequest = 0;
  private next = 0;
  /** When the old edge would deliver the first frame of the handover that it offered. */
  private handoverDue = 0;
  /** When the request's latest connection opened. */
  private openedAt = 0;
  /** Since the oldest save after the edge last answered one. */
  private saveWait?: Wait;
  /** The present edge sends frames that nobody wants. */
  private stray = false;
  /** The present edge has been silent for too long. If `resumable`, its frames are still wanted. */
  private doubt?: { resumable: boolean };
  /** Each lengthens the wait, so that even one frame that takes seconds gets through in the end. */
  private doubtsInARow = 0;
  /** The parts of a lead-in so far. */
  private leadIn?: Frames;
  private switchAfter = -Infinity;

  constructor(
    private readonly environment: Environment,
    private readonly routes: Routes,
    private readonly lectureFrames: number,
    private readonly listener: FeedListener,
  ) {}

  get edge(): string | undefined {
    return this.doubt ? undefined : this.link?.edge;
  }

  /** For a request that the listener waits for. A handover or a switch may fail unnoticed. */
  get asking(): boolean {
    const play = this.request?.play;
    return play !== undefined && play.reason !== "handover" && !play.switching;
  }

  /** If so, admission ends the present frames whether or not the request is still wanted. */
  get askedPresentEdge(): boolean {
    return this.request?.wasPutTo(this.link) ?? false;
  }

  /** Replaces any request. What is flowing goes on until it is admitted. */
  ask(play: Play, near: number, urgent: boolean): void {
    const edges = this.routes.choose(near, play.speed, this.edge);
    const open = this.kept.newest?.edge ?? this.edge;
    if (this.environment.now() < this.clusterFullUntil && open) edges.unshift(open);
    const others = new Set(edges);
    // A doubted edge keeps the viewer's place, and a second handshake would only crowd a slow link.
    // With no other edge, a new connection is the one cure for a broken one.
    const { link } = this;
    if (this.doubt && link && !link.silence.exceeds(timing.GIVE_UP_MS) && others.size > 1)
      others.delete(link.edge);
    this.begin(play, [...others], urgent);
  }

  /** The connections on which a request was refused stay open until this call, or an admission. */
  stopAskingAgain(): void {
    this.kept.closeAll();
  }

  /** Asks for the frames that are flowing in another rendition, unless that is a bad moment. */
  switchTo(rendition: number): void {
    const { edge, environment, next: frame } = this;
    if (!edge || !this.flowing || this.request || this.predecessor) return;
    if (environment.now() < this.switchAfter) return;
    const play = { ...this.listener.identity(), frame, rendition, switching: true };
    this.sendHolds(this.link!, play);
    this.begin(play, [edge], false);
  }

  /** Asks a stream of the viewer's own to run fast while the cushion lacks much. */
  noteShortfall(shortfall: number): void {
    const now = this.environment.now();
    if (now < this.hurry.againAt || this.predecessor) return;
    // A class would always have somebody in a hurry, and could then never wait for another.
    const asked = shortfall > timing.SCREEN_ALLOWANCE_MS && !this.shared;
    if (!asked && !this.hurry.asked) return;
    this.hurry = { asked, againAt: now + timing.REPORT_EVERY_MS };
    this.link?.send({ type: "hurry", ms: asked ? Math.round(shortfall) : 0 });
  }

  /** Ends the request. If the present edge may have admitted it, that ends the frames as well. */
  withdraw(): void {
    if (this.askedPresentEdge) this.halt();
    this.endRequest();
  }

  halt(): void {
    if (this.flowing || this.stray || this.askedPresentEdge) this.link?.send({ type: "halt" });
    this.stray = false;
    this.endRequest();
    this.endFrames();
  }

  /** Ends the present frames, and leaves alone a request that the listener made. */
  abandonFrames(): void {
    this.stray ||= this.flowing;
    this.dropOwnRequest();
    this.endFrames();
  }

  save(save: Save): void {
    this.link?.send({ type: "save", ...save });
    this.saveWait ??= new Wait(this.environment);
  }

  close(): void {
    this.endRequest();
    this.endFrames();
    this.kept.closeAll();
    this.replaceLink(undefined)?.close();
  }

  advance(): void {
    // While the old edge still sends, there is nothing to gain by giving up on the new one.
    if (!this.predecessor) this.watchEdge();
    const old = this.predecessor?.link;
    if (old?.silence.exceeds(old.overdueAfter)) this.onClose(old);
    const { request } = this;
    if (request && (request.started || this.limit.take(this.environment.now()))) {
      const owed = this.isOwed();
      request.advance(this.doubt ? undefined : this.link, this.kept, this, this.routes);
      if (!owed && this.askedPresentEdge) this.link?.startWaiting();
    }
    if (request?.exhausted) {
      const { edgeFull } = request;
      for (const edge of request.silentEdges) this.routes.suspect(edge);
      this.failRequest(
        edgeFull?.reason ?? "unreachable",
        edgeFull?.retry_ms ?? timing.FIRST_RETRY_MS,
      );
    }
    if (this.stray && !this.askedPresentEdge && !this.doubt?.resumable) {
      this.link?.send({ type: "halt" });
      this.stray = false;
    }
    this.link?.beatIfDue();
  }

  onOpen(link: Link, handshake: number): void {
    this.routes.handshake = Math.min(this.routes.handshake, handshake);
    this.routes.roundTrip = Math.min(this.routes.roundTrip, handshake / 2);
    if (!this.request?.wasPutTo(link) || !this.request.timed) return;
    this.openedAt = this.environment.now();
    this.sendHolds(link, this.request.play);
    const left = this.handoverDue - this.openedAt;
    this.request.sendTimed(link, left - this.routes.roundTrip - timing.HANDOVER_EARLY_MS);
  }

  onMessage(link: Link, message: EdgeMessage | Frames): void {
    if (link === this.link && this.doubt) this.endDoubt(link, message);
    switch (message.type) {
      case "admitted":
        return this.onAdmitted(link, message);
      case "refused":
        return this.onRefused(link, message);
      case "saved":
      case "unsaved":
      case "ticket":
        this.saveWait = undefined;
        // An edge that has sent its viewers away may be the only one that cannot reach the store.
        if (link === this.stalledLink && "reason" in message && message.reason === "no_quorum")
          return;
        return this.listener.onNotice(message);
      case "pass":
        if (link === this.link) this.pass = message.pass;
        return;
      case "route":
        return this.routes.learn(message);
      case "handover":
        return link === this.link ? this.beginHandover(message) : undefined;
      case "error":
        return this.onClose(link);
      case "frames":
      case "interrupted":
      case "rewound":
      case "detached":
        return this.routeNews(link, message);
    }
  }

  onClose(link: Link): void {
    if (link === this.link) return this.loseLink();
    this.kept.close(link);
    if (link !== this.predecessor?.link) return this.request?.giveUpOn(link);
    this.routes.suspect(link.edge);
    this.stray = true;
    this.loseFrames(0);
  }

  private isOwed(): boolean {
    return this.flowing || this.askedPresentEdge;
  }

  private watchEdge(): void {
    const { link, routes } = this;
    if (!link) return;
    // An edge answers a save even with no quorum, so one that does not may have gone deaf.
    const deaf = this.saveWait?.exceeds(timing.SAVE_ANSWER_MS + routes.path.delay);
    if (deaf || link.silence.exceeds(timing.IDLE_SILENCE_MS)) return this.loseLink();
    const limit =
      Math.max(routes.path.silenceLimit, link.overdueAfter) + this.doubtsInARow * timing.SILENCE_MS;
    const { wait, limit: firstLimit = 0 } = this.firstFrame ?? {};
    const overdue = link.silence.exceeds(limit) || wait?.exceeds(firstLimit);
    if (!this.doubt && this.isOwed() && overdue) this.doubtEdge(link);
  }

  /** A slow link is as silent as a dead edge, so the listener asks another while this one stays. */
  private doubtEdge(link: Link): void {
    const { flowing } = this;
    this.doubtsInARow++;
    this.routes.suspect(link.edge);
    this.dropOwnRequest();
    this.endFrames();
    this.stray ||= flowing;
    this.doubt = { resumable: flowing };
    // An edge that has restarted answers with a reset.
    link.send({ type: "beat" });
    this.saveWait = undefined;
    this.listener.onLinkChanged();
    if (flowing) this.listener.onLost(0);
  }

  private endDoubt(link: Link, { type }: EdgeMessage | Frames): void {
    const resumable = this.doubt?.resumable;
    this.doubt = undefined;
    // It was frozen, and has only woken to say so.
    if (type === "detached") return this.loseLink();
    this.routes.trust(link.edge);
    this.listener.onLinkChanged();
    if (!resumable) return;
    this.stray = false;
    this.flowing = true;
    this.listener.onRevived();
  }

  private begin(play: Play, edges: string[], urgent: boolean): void {
    this.endRequest();
    const whole = { ...play, reports: true, pass: this.pass || undefined };
    this.request = new Request(this.environment, ++this.lastRequest, whole, edges, urgent);
  }

  private endRequest(winner?: Link): void {
    this.request?.finish(winner);
    this.request = undefined;
  }

  private failRequest(reason: Refusal, retry: number): void {
    const { asking } = this;
    if (this.request?.play.switching) this.switchAfter = this.environment.now() + timing.GIVE_UP_MS;
    this.endRequest();
    if (asking) this.listener.onRefused(reason, retry);
  }

  private endFrames(): void {
    this.dropPredecessor();
    this.flowing = false;
    this.firstFrame = undefined;
    if (this.doubt) this.doubt.resumable = false;
  }

  private dropPredecessor(): void {
    this.predecessor?.link.close();
    this.predecessor = undefined;
  }

  private replaceLink(link: Link | undefined): Link | undefined {
    const old = this.link;
    this.link = link;
    this.doubt = undefined;
    this.saveWait = undefined;
    this.stray = false;
    return old;
  }

  private onAdmitted(link: Link, admitted: Message<"admitted">): void {
    if (this.request?.id !== admitted.request) {
      // A withdrawn request got in first, and has ended the frames that were flowing.
      this.endFrames();
      this.stray = true;
      return;
    }
    const { play } = this.request;
    this.endRequest(link);
    if (play.feed !== false) {
      this.kept.closeAll();
      this.clusterFullUntil = -Infinity;
    }
    this.pass = admitted.pass ?? this.pass;
    if (play.reason === "handover") return this.acceptHandover(play, link, admitted);
    this.endFrames();
    const old = this.replaceLink(link);
    if (old !== link) {
      old?.close();
      if (!play.save) this.listener.onLinkChanged();
    }
    this.shared = false;
    const recovery = play.reason === "recover";
    this.owesFirstFrame = !recovery && !play.patience_ms && !play.switching;
    this.rendition = play.rendition ?? STANDARD_RENDITION;
    this.beginRun();
    // The old stream's companions are somewhere else now.
    if (!recovery && play.feed !== false) this.stream = 0;
    this.next = admitted.frame;
    this.flowing = play.feed !== false && this.next < this.lectureFrames;
    this.hurry.againAt = -Infinity;
    this.stalledLink = undefined;
    // Companions gather before the first frame, which leaves time for these to arrive.
    if (recovery) this.sendHolds(link, play);
    this.arrivals.onAdmitted(this.environment.now(), admitted, recovery || play.switching === true);
    if (this.owesFirstFrame && this.flowing && this.doubtsInARow === 0) {
      const onItsWay = this.routes.path.usualDelay + this.listener.timeToCarry(this.rendition);
      const limit = (admitted.due_in_ms ?? 0) + timing.HEDGE_MS + onItsWay;
      this.firstFrame = { wait: new Wait(this.environment), limit };
    }
    this.listener.onAdmitted(play, admitted);
  }

  private onRefused(link: Link, refused: Message<"refused">): void {
    if (this.request?.id !== refused.request) return;
    this.unreadable = refused.short_of === "media";
    // The present edge may still admit it, which would end the frames that a refusal leaves playing.
    const mustWait = this.flowing && this.askedPresentEdge && link !== this.link;
    this.clusterFullUntil = -Infinity;
    if (refused.everywhere) {
      this.clusterFullUntil = this.environment.now() + refused.retry_ms + timing.QUIET_SPELL_MS;
      this.kept.closeAll();
      this.request.askNoOthers();
    }
    if (!this.asking) this.request.giveUpOn(link);
    else if (this.request.release(link)) this.kept.keep(link);
    const othersMayAdmit = refused.reason === "edge_full" && !refused.everywhere;
    if (!othersMayAdmit && !mustWait) return this.failRequest(refused.reason, refused.retry_ms);
    this.request.onEdgeFull(refused, this.routes.handshake);
  }

  private routeNews(link: Link, news: StreamNews): void {
    const { predecessor } = this;
    if (link === this.link) {
      if (!predecessor) return this.onNews(news);
      if (predecessor.early.push(news) > MOST_EARLY_MESSAGES) this.onClose(predecessor.link);
    } else if (link === predecessor?.link) {
      if (news.type !== "frames") return this.onClose(link);
      const wanted = Math.max(predecessor.boundary - news.first, 0);
      this.onNews({ ...news, payloads: news.payloads.slice(0, wanted) });
      if (this.next >= predecessor.boundary) this.finishHandover();
    }
  }

  private onNews(news: StreamNews): void {
    if (!this.flowing) return;
    if (news.type === "frames") return this.deliver(news);
    if (news.type === "detached") {
      this.unreadable = news.short_of === "media";
      const edgesFault = news.reason !== "slow_reader" && !this.unreadable;
      if (this.link && edgesFault) this.routes.suspect(this.link.edge);
      if (news.reason === "edge_stalled") this.stalledLink = this.link;
      return this.loseFrames(news.retry_ms);
    }
    // The stream will go on later than the schedule that an offer was made for.
    this.dropOwnRequest();
    if (news.type === "rewound") {
      this.beginRun();
      this.next = news.frame;
    }
    this.listener.onNotice(news);
  }

  private deliver(frames: Frames): void {
    if (frames.payloads.length === 0) return;
    this.unreadable = false;
    this.firstFrame = undefined;
    if (frames.leadIn) {
      if (this.leadIn) this.leadIn.payloads.push(...frames.payloads);
      else this.leadIn = frames;
      return;
    }
    const { leadIn } = this;
    const inOrder = !leadIn || leadIn.first + leadIn.payloads.length === frames.first;
    if (frames.first !== this.next || !inOrder) return this.loseLink();
    this.leadIn = undefined;
    this.next += frames.payloads.length;
    this.owesFirstFrame = false;
    this.doubtsInARow = 0;
    this.stream = frames.stream;
    this.shared = frames.shared;
    if (this.next >= this.lectureFrames) this.flowing = false;
    const delay = this.arrivals.onFrames(this.environment.now(), frames, !this.predecessor);
    if (delay !== undefined) this.routes.path.noteDelay(this.environment.now(), delay);
    this.reportLateFrames();
    this.listener.onFrames(frames, leadIn);
  }

  private sendHolds(link: Link, { speed }: Play): void {
    for (const holds of this.arrivals.takeHolds(this.environment.now(), speed)) link.send(holds);
  }

  private reportLateFrames(): void {
    for (const late of this.arrivals.takeReports(this.environment.now())) this.link?.send(late);
  }

  private beginRun(): void {
    this.leadIn = undefined;
    this.routes.path.beginRun();
  }

  private loseFrames(retry: number): void {
    const { flowing } = this;
    this.dropOwnRequest();
    this.endFrames();
    if (!flowing) return;
    // A victim may use room that was refused to a seek.
    this.clusterFullUntil = -Infinity;
    this.listener.onLost(retry);
  }

  private loseLink(): void {
    const link = this.replaceLink(undefined);
    if (!link) return;
    link.close();
    this.routes.suspect(link.edge);
    this.request?.giveUpOn(link);
    this.listener.onLinkChanged();
    this.loseFrames(0);
  }

  private beginHandover({ edge, stream, frame, due_in_ms = 0 }: Message<"handover">): void {
    if (this.request || this.predecessor || edge === this.edge) return;
    if (this.flowing !== (frame !== undefined)) return;
    this.handoverDue = this.environment.now() + due_in_ms;
    this.kept.closeAll();
    const play = { ...this.listener.identity(), feed: this.flowing, frame, stream };
    this.begin({ ...play, reason: "handover" }, [edge], false);
    // Not held back by the rate limit: a late handover is no use.
    this.request!.advance(undefined, this.kept, this, this.routes);
  }

  private dropOwnRequest(): void {
    if (!this.asking) this.endRequest();
  }

  private acceptHandover(
    { feed, frame: boundary = 0 }: Play,
    link: Link,
    admitted: Message<"admitted">,
  ): void {
    if (feed !== this.flowing || (feed && this.next > boundary)) return link.close();
    const back = this.environment.now() + (admitted.due_in_ms ?? 0) - this.handoverDue;
    if (feed && (back > timing.LARGEST_STEP_BACK_MS || -back > timing.LARGEST_STEP_FORWARD_MS)) {
      // The guess at the round trip was wrong. The old edge will offer again.
      this.routes.roundTrip = this.environment.now() - this.openedAt;
      return link.close();
    }
    const old = this.replaceLink(link);
    this.listener.onLinkChanged();
    if (!feed || !old) return old?.close();
    this.arrivals.onAdmitted(this.environment.now(), admitted, true);
    old.send({ type: "halt", before: boundary });
    this.predecessor = { link: old, boundary, early: [] };
    if (this.next === boundary) this.finishHandover();
  }

  private finishHandover(): void {
    const early = this.predecessor?.early ?? [];
    this.dropPredecessor();
    for (const news of early) this.onNews(news);
  }
}
