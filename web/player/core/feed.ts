import { EdgeWatch } from "./edge-watch.js";
import type { Environment } from "./environment.js";
import { Link, type LinkEvents } from "./link.js";
import { LostPlace } from "./lost-place.js";
import {
  type Cause,
  type EdgeHealth,
  type EdgeMessage,
  type Frames,
  type Message,
  type Play,
  type Save,
  STANDARD_RENDITION,
} from "./protocol.js";
import { Reception } from "./reception.js";
import { type Refusal, type Refused, Requester } from "./requester.js";
import type { Routes } from "./routes.js";
import { Splice, type StreamNews } from "./splice.js";
import type { Sign } from "./supply.js";
import { GIVE_UP_MS, HEDGE_MS, SILENCE_MS } from "./timing.js";

export type Notice = Message<
  "saved" | "unsaved" | "ticket" | "ask_again" | "interrupted" | "rewound"
>;

export interface Loss {
  edge: string;
  sign: Sign;
  /** By an edge that is sound. */
  letGo?: boolean;
  retry?: number;
}

/** These may call the feed. */
export interface FeedListener {
  /** The fields that every `play` of this viewing has. */
  identity(): Play;
  /** The screen would run out of video before a recovery is over. */
  readonly wouldStall: boolean;
  /** How long the link may need for the first message of a run. */
  timeToCarry(rendition: number): number;
  onAdmitted(play: Play, admitted: Message<"admitted">): void;
  onRefused(reason: Refusal, retry: number, cause?: Cause): void;
  /** A lead-in comes whole, with the frames that it leads to. */
  onFrames(frames: Frames, leadIn?: Frames): void;
  /** The frames have stopped, and will not go on without a request. */
  onLost(loss: Loss): void;
  onOverloaded(edge: string): void;
  onHealth(edge: string, health: EdgeHealth | undefined, sequence: number): void;
  /** The edge was only slow. The frames go on where they stopped, and no request is needed. */
  onRevived(): void;
  /** The present edge's link has closed, perhaps after its frames were lost. */
  onClosed(edge: string): void;
  onRedialled(rejected: boolean): void;
  onNotice(notice: Notice): void;
  /** Answers that the old edge owed will not come. */
  onLinkChanged(): void;
  /** An edge keeps a place for the viewer, so what was refused may now be admitted. */
  onPlaceTaken(): void;
}

/** Of the present edge's frames. */
type Flow =
  | "stopped" // It sends none.
  | "flowing" // They go to the listener.
  | "suspended" // It is doubted. They flow again if it speaks before a rival is admitted.
  | "stray"; // It sends some that nobody wants, and is to be halted.

/**
 * Turns one viewing's connections into one run of frames. It keeps the present edge's connection and
 * the state of its frames, and passes each message to the part that it concerns. Whether and when to
 * ask is the listener's decision. src/tools/player/feed.h has the same states and parts.
 */
export class Feed implements LinkEvents {
  readonly reception: Reception;
  /** The latest word from the edge is that no stream server can read the frames. */
  unreadable = false;
  private link?: Link;
  private redialled?: Link;
  private flow: Flow = "stopped";
  private readonly requester: Requester;
  private readonly watch: EdgeWatch;
  private readonly splice: Splice;
  private readonly lostPlace: LostPlace;
  /** Has said `edge_stalled` since the last admission. */
  private stalledLink?: Link;

  constructor(
    private readonly environment: Environment,
    private readonly routes: Routes,
    private readonly lectureFrames: number,
    public listener: FeedListener,
  ) {
    this.requester = new Requester(environment, routes, this);
    this.watch = new EdgeWatch(environment, routes);
    this.splice = new Splice(environment, routes);
    this.lostPlace = new LostPlace(environment);
    this.reception = new Reception(environment, routes.path);
  }

  get edge(): string | undefined {
    return this.trustedLink?.edge;
  }

  /** It has no edge, or one that has left a request unanswered. */
  get lacksSoundEdge(): boolean {
    return this.edge === undefined || this.routes.suspects(this.edge);
  }

  get flowing(): boolean {
    return this.flow === "flowing";
  }

  /** The present edge is doubted, and may yet bring its frames. Another admission would end that. */
  get mayRevive(): boolean {
    return this.flow === "suspended" && !this.link?.silence.exceeds(GIVE_UP_MS);
  }

  get asking(): boolean {
    return this.requester.asking;
  }

  /** If so, admission ends the present frames whether or not the request is still wanted. */
  get askedPresentEdge(): boolean {
    return this.requester.hasAsked(this.link);
  }

  /** Replaces any request. What is flowing goes on until it is admitted. */
  ask(play: Play, near: number, urgent: boolean): void {
    const doubted = this.watch.doubted ? this.link : undefined;
    this.requester.ask(play, near, urgent, this.trustedLink, doubted);
  }

  /** The request that has just been made is for an action of that time. */
  reckonFrom(actedAt: number): void {
    this.requester.request?.reckonFrom(actedAt);
  }

  /** For a viewer who is paused, or whose resume has been refused. */
  reclaimPlace(near: number, wantsToPlay: boolean): void {
    const { request, pass } = this.requester;
    if (request || !pass || !this.lostPlace.takeTurn(wantsToPlay)) return;
    const play = { ...this.listener.identity(), feed: false, frame: near };
    this.ask({ ...play, reason: "handover" }, near, false);
  }

  /** Finds out whether that edge rejects connections. One that is only slow does not. */
  redial(edge: string): void {
    this.redialled?.close();
    this.redialled = new Link(this.environment, edge, { type: "beat" }, this);
    if (this.redialled.opened) this.endRedial();
  }

  endRedial(rejected = false): void {
    if (!this.redialled) return;
    this.redialled.close();
    this.redialled = undefined;
    this.listener.onRedialled(rejected);
  }

  stopAskingAgain(): void {
    this.requester.stopAskingAgain();
  }

  /** Asks for the frames that are flowing in another rendition, unless that is a bad moment. */
  switchTo(rendition: number): void {
    const link = this.trustedLink;
    if (!link || !this.flowing || this.splice.oldLink || !this.requester.maySwitch) return;
    const play = { ...this.listener.identity(), frame: this.reception.next, rendition };
    this.reception.sendHolds(link);
    this.requester.askForSwitch(play, link);
  }

  /** Ends the request. If the present edge may have admitted it, that ends the frames as well. */
  withdraw(): void {
    if (this.askedPresentEdge) this.halt();
    this.requester.withdraw();
  }

  halt(): void {
    if (this.flow !== "stopped" || this.askedPresentEdge) {
      this.link?.send({ type: "halt" });
      this.watch.expectsAnswer = false;
    }
    this.requester.withdraw();
    this.endFrames("stopped");
  }

  /** Ends the present frames, and leaves alone a request that the listener made. */
  abandonFrames(): void {
    this.requester.withdrawUnawaited();
    this.endFrames(this.flow === "stopped" ? "stopped" : "stray");
  }

  noteShortfall(shortfall: number): void {
    if (this.link && !this.splice.oldLink) this.reception.noteShortfall(shortfall, this.link);
  }

  save(save: Save): void {
    this.link?.send({ type: "save", ...save });
    this.watch.onSaveSent(save.sequence);
  }

  close(): void {
    this.endRedial();
    this.requester.close();
    this.endFrames("stopped");
    this.replaceLink(undefined)?.close();
  }

  advance(): void {
    if (this.redialled?.silence.exceeds(SILENCE_MS)) this.endRedial();
    const { link, splice, watch } = this;
    // While the old edge still sends, there is nothing to gain by giving up on the new one.
    if (splice.oldLink) {
      if (splice.oldLink.silence.exceeds(splice.oldLink.overdueAfter))
        this.loseOldLink(splice.oldLink, "silence");
    } else if (link && watch.isLost(link)) {
      this.loseLink("silence");
    } else if (link && this.owed && watch.isOverdue(link, this.flowing)) {
      this.doubtEdge(link);
    } else if (link && watch.takeStandbyTurn(link, this.flowing, this.listener.wouldStall)) {
      this.requester.standBy(this.listener.identity(), this.reception.next, link);
    }
    const { owed } = this;
    this.requester.advance(this.trustedLink);
    if (!owed && this.askedPresentEdge) {
      this.link?.startWaiting();
      watch.expectsAnswer = true;
    }
    this.tell(this.requester.giveUpIfExhausted());
    if (this.flow === "stray" && !this.askedPresentEdge) {
      this.link?.send({ type: "halt" });
      this.flow = "stopped";
    }
    this.link?.beatIfDue();
  }

  onOpen(link: Link, handshake?: number): void {
    if (handshake !== undefined) this.routes.noteHandshake(handshake);
    if (link === this.redialled) return this.endRedial();
    const { request } = this.requester;
    if (!request?.wasPutTo(link) || !request.timed) return;
    this.reception.sendHolds(link);
    request.sendTimed(link, this.splice.onOpen());
  }

  onMessage(link: Link, message: EdgeMessage | Frames): void {
    if (this.awaitsProof(link, message)) return void link.unproven.push(message);
    for (const each of [...link.unproven.splice(0), message]) this.take(link, each);
  }

  /** Taking an admission ends its rivals, and its edge may yet fail before the first frame. */
  private awaitsProof(link: Link, message: EdgeMessage | Frames): boolean {
    if (link.unproven.length > 0) return message.type === "source" || message.type === "route";
    const { request } = this.requester;
    if (message.type !== "admitted" || !request?.wasPutTo(link)) return false;
    // Rivals would crowd the link with their own copies of a large first frame.
    const small =
      this.listener.timeToCarry(request.play.rendition ?? STANDARD_RENDITION) < HEDGE_MS / 4;
    const { feed, book } = request.play;
    const prompt = small && feed !== false && !book && !message.due_in_ms;
    return prompt && request.needsItsRivals(this.routes.handshake);
  }

  private take(link: Link, message: EdgeMessage | Frames): void {
    if (link === this.link) this.watch.onHeard();
    if (link === this.link && this.watch.doubted) {
      // It was frozen, and has only woken to say so.
      if (message.type === "detached" || message.type === "interrupted")
        return this.loseLink("silence");
      this.endDoubt(link);
    }
    switch (message.type) {
      case "admitted":
        return this.onAdmitted(link, message);
      case "refused":
        return this.onRefused(link, message);
      case "saved":
      case "unsaved":
      case "ticket":
        this.watch.onSaveAnswered(message.sequence);
        if (message.type === "unsaved")
          this.listener.onHealth(link.edge, message.edge, message.sequence);
        // An edge that the viewer has left, or that has sent its viewers away, may be the only one
        // that cannot reach the store.
        if (link !== this.link || link === this.stalledLink) {
          if ("reason" in message && message.reason === "no_quorum") return;
        }
        return this.listener.onNotice(message);
      case "ask_again":
        return this.listener.onNotice(message);
      case "overloaded":
        return this.listener.onOverloaded(link.edge);
      case "pass":
        return link === this.link ? this.onPass(message) : undefined;
      case "company":
        if (link === this.link) this.reception.waitForCompany = message.wait_ms;
        return;
      case "route":
        return this.routes.learn(message);
      case "handover":
        return link === this.link ? this.onOffer(message) : undefined;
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
    if (link === this.redialled) return this.endRedial(true);
    if (link === this.link) return this.loseLink("close");
    if (link !== this.splice.oldLink) return this.requester.onClose(link);
    this.loseOldLink(link, "close");
  }

  private get trustedLink(): Link | undefined {
    return this.watch.doubted ? undefined : this.link;
  }

  private get owed(): boolean {
    return this.flowing || this.askedPresentEdge || this.watch.expectsAnswer;
  }

  private onAdmitted(link: Link, admitted: Message<"admitted">): void {
    const request = this.requester.onAdmitted(link, admitted);
    // A withdrawn request got in first, and has ended the frames that were flowing.
    if (!request) return this.endFrames("stray");
    const { play, answerBy } = request;
    this.watch.wantStandby(admitted.standby ?? false);
    if (play.feed !== false || play.reason === "handover") this.lostPlace.onRegained();
    else if (this.link && link !== this.link) this.lostPlace.onLost();
    if (play.reason === "handover") return this.acceptHandover(play, link, admitted);
    this.endFrames("stopped");
    const old = this.replaceLink(link);
    if (old !== link) {
      old?.close();
      if (!play.save) this.listener.onLinkChanged();
    }
    const { reception } = this;
    reception.onAdmitted(play, admitted, link);
    this.watch.onAdmitted(answerBy, play.patience_ms);
    this.stalledLink = undefined;
    if (play.feed !== false && admitted.frame < this.lectureFrames) this.flow = "flowing";
    if (reception.owesFirstFrame && this.flowing) {
      const onItsWay = this.routes.path.usualDelay + this.listener.timeToCarry(reception.rendition);
      this.watch.expectFirstFrame((admitted.due_in_ms ?? 0) + onItsWay);
    }
    this.listener.onAdmitted(play, admitted);
  }

  private onPass({ pass, standby }: Message<"pass">): void {
    this.requester.pass = pass;
    if (standby && !this.watch.wantsStandby) this.watch.wantStandby(true);
  }

  private onRefused(link: Link, refused: Message<"refused">): void {
    if (this.requester.request?.id !== refused.request) return;
    this.unreadable = refused.short_of === "media";
    // The present edge may still admit it, which would end the frames that a refusal leaves playing.
    const mustWait = this.flowing && this.askedPresentEdge && link !== this.link;
    this.tell(this.requester.onRefused(link, refused, this.trustedLink, mustWait));
  }

  private tell(refused: Refused | undefined): void {
    if (refused) this.listener.onRefused(refused.reason, refused.retry_ms, refused.cause);
  }

  private routeNews(link: Link, news: StreamNews): void {
    const { splice } = this;
    if (link === this.link) {
      if (!splice.oldLink) return this.onNews(news);
      if (!splice.holdBack(news)) this.loseOldLink(splice.oldLink, "silence");
    } else if (link === splice.oldLink) {
      if (news.type !== "frames") return this.loseOldLink(link, "word");
      this.onNews(splice.trim(news));
      if (this.reception.next >= splice.boundary) this.finishHandover();
    }
  }

  private onNews(news: StreamNews): void {
    const { link } = this;
    if (!this.flowing || !link) return;
    if (news.type === "frames") return this.deliver(news, link);
    if (news.type === "detached") {
      this.unreadable = news.short_of === "media";
      if (news.reason !== "slow_reader" && !this.unreadable) this.routes.suspect(link.edge);
      const letGo = news.reason !== "edge_stalled";
      if (!letGo) this.stalledLink = link;
      return this.loseFrames("stopped", {
        edge: link.edge,
        sign: "word",
        letGo,
        retry: news.retry_ms,
      });
    }
    // The stream may go on later than the schedule that an offer was made for.
    this.requester.withdrawUnawaited();
    if (news.type === "rewound") {
      this.reception.goOnFrom(news.frame);
      // They would reach the edge after that request, and hold back its frames.
      if (!this.askedPresentEdge) this.reception.sendHolds(link);
    }
    this.listener.onNotice(news);
  }

  private deliver(frames: Frames, present: Link): void {
    if (frames.payloads.length === 0) return;
    this.unreadable = false;
    if (frames.leadIn) {
      this.watch.onLeadIn();
      return this.reception.onLeadIn(frames);
    }
    const { leadIn } = this.reception;
    if (!this.reception.onFrames(frames, !this.splice.oldLink, present))
      return this.loseLink("close");
    this.watch.onFrames();
    if (this.reception.next >= this.lectureFrames) this.flow = "stopped";
    this.listener.onFrames(frames, leadIn);
  }

  private replaceLink(link: Link | undefined): Link | undefined {
    const old = this.link;
    this.link = link;
    this.watch.onLinkChanged();
    return old;
  }

  /** The viewer, or an answer, has ended them. */
  private endFrames(next: Flow): void {
    this.splice.end();
    this.watch.expectFirstFrame();
    this.flow = next;
  }

  /** They have stopped unasked. */
  private loseFrames(next: Flow, loss: Loss): void {
    const { flowing } = this;
    this.requester.withdrawUnawaited();
    this.endFrames(next);
    if (!flowing) return;
    // A victim may use room that was refused to a seek.
    this.requester.forgetFullCluster();
    this.listener.onLost(loss);
  }

  private loseLink(sign: Sign): void {
    const { doubted } = this.watch;
    const link = this.replaceLink(undefined);
    if (!link) return;
    link.close();
    this.lostPlace.onLost();
    // One that was doubted keeps its turn, before those that have failed the viewer since.
    if (!doubted) this.routes.suspect(link.edge);
    this.requester.onClose(link);
    this.listener.onLinkChanged();
    this.loseFrames("stopped", { edge: link.edge, sign });
    if (sign === "close") this.listener.onClosed(link.edge);
  }

  private loseOldLink({ edge }: Link, sign: Sign): void {
    this.routes.suspect(edge);
    this.loseFrames("stray", { edge, sign });
  }

  private doubtEdge(link: Link): void {
    this.watch.doubt();
    this.routes.suspect(link.edge);
    // An edge that has restarted answers with a reset.
    link.send({ type: "beat" });
    this.listener.onLinkChanged();
    this.loseFrames(this.flowing ? "suspended" : this.flow, { edge: link.edge, sign: "silence" });
  }

  private endDoubt(link: Link): void {
    this.watch.trust();
    this.requester.onHeard();
    this.routes.trust(link.edge);
    this.listener.onLinkChanged();
    if (this.flow !== "suspended") return;
    this.flow = "flowing";
    this.listener.onRevived();
  }

  private onOffer(offer: Message<"handover">): void {
    const { edge, stream, frame } = offer;
    if (this.requester.request || this.splice.oldLink || edge === this.edge) return;
    if (this.flowing !== (frame !== undefined)) return;
    this.splice.onOffer(offer);
    const play = { ...this.listener.identity(), feed: this.flowing, frame, stream };
    const standby = this.requester.askForHandover(play, edge);
    if (standby) this.onOpen(standby);
  }

  private acceptHandover(play: Play, link: Link, admitted: Message<"admitted">): void {
    const { feed, frame: boundary = 0 } = play;
    const { reception, splice } = this;
    if (feed !== this.flowing) return link.close();
    if (feed && reception.next > boundary) return link.close();
    if (feed && !splice.schedulesAgree(admitted)) {
      if (!splice.mayAskAgain) return link.close();
      this.requester.repeatHandover(play, link);
      return this.onOpen(link);
    }
    const old = this.replaceLink(link);
    this.listener.onLinkChanged();
    if (!feed || !old) {
      this.flow = "stopped";
      if (old !== link) old?.close();
      return this.listener.onPlaceTaken();
    }
    reception.onHandedOver(admitted);
    splice.begin(old, boundary);
    if (reception.next === boundary) this.finishHandover();
  }

  private finishHandover(): void {
    for (const news of this.splice.end()) this.onNews(news);
  }
}
