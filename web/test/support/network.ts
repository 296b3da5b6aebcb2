// Virtual time, and edges that follow docs/protocol.md unless a test says not to.

import assert from "node:assert/strict";
import type { Environment, Socket, SocketEvents } from "../../player/core/environment.js";
import type {
  EdgeMessage,
  PlayerMessage,
  RefusalReason,
  Route,
  Save,
} from "../../player/core/protocol.js";
import { Store } from "./store.js";

export const LECTURE = { id: 7, frames: 90_000, key_interval: 25 };
export const PAYLOAD_BYTES = 100;
export const STEP_MS = 5;
export const ONE_WAY_MS = 10;
const OPENING_MS = 20;
const ANSWER_WITHIN_MS = 300;

type PlayMessage = Extract<PlayerMessage, { type: "play" }>;
type Sent<Message> = Message & { edge: string; at: number };

export function routeTo(...edges: string[]): Route {
  return { speed: 100, frames: LECTURE.frames, bands: [{ start: 0, edges }] };
}

/** Each payload starts with its frame's number. */
export function encodeFrames(
  kind: number,
  first: number,
  count: number,
  period: number,
  stamp: number,
  shared = false,
): ArrayBuffer {
  const view = new DataView(new ArrayBuffer(28 + count * (4 + PAYLOAD_BYTES)));
  view.setUint8(0, kind);
  view.setUint8(1, 2 + Number(shared));
  view.setUint16(2, count, true);
  view.setUint32(4, first, true);
  view.setBigUint64(8, 2n ** 53n - 1n, true);
  view.setUint32(16, period * 1000, true);
  view.setBigUint64(20, BigInt(Math.floor(stamp)), true);
  for (let index = 0; index < count; index++) {
    view.setUint32(28 + index * (4 + PAYLOAD_BYTES), PAYLOAD_BYTES, true);
    view.setUint32(32 + index * (4 + PAYLOAD_BYTES), first + index, true);
  }
  return view.buffer;
}

export class Edge {
  /** "dead" refuses connections, "frozen" says nothing, and "deaf" speaks without hearing. */
  state: "well" | "dead" | "frozen" | "deaf" = "well";
  refusal?: RefusalReason;
  /** It admits frames only on a connection that has had them, and in the same rendition. */
  full = false;
  saveFailure?: "no_quorum" | "superseded";
  /** How long the store takes to answer a save. */
  storeDelay = 0;
  /** After a failure it sends frames without waiting for the viewer's place to be saved. */
  hasty = false;
  shared = true;
  /** The stream's rate as a share of nominal. */
  steering = 1;
  /** By how much it misses the time that a handover asks for. */
  lateness = 0;
  /** What a crowd adds to a handshake. */
  handshakeDelay = 0;

  constructor(readonly name: string) {}
}

export class Connection implements Socket {
  open = true;
  /** Its packets vanish both ways, and neither end is told. */
  severed = false;
  /** Absent while no frames flow. */
  next?: number;
  /** Frames from `frame` on wait for a save. It is the one numbered `sequence`, once it has come. */
  private recovery?: { frame: number; since: number; sequence?: number };
  private acknowledged = 0;
  private beganAt?: number;
  private viewing = 0;
  private booked?: { rendition?: number };
  private before = LECTURE.frames;
  private leadIn = false;
  private speed = 100;
  private dueAt = 0;
  private spokeAt = 0;

  constructor(
    private readonly network: Network,
    readonly edge: Edge,
    private readonly events: SocketEvents,
  ) {
    if (edge.handshakeDelay > 0) this.spokeAt = network.now() + edge.handshakeDelay;
  }

  get flowing(): boolean {
    return this.next !== undefined && this.next < this.before;
  }

  get speaks(): boolean {
    return !this.severed && (this.edge.state === "well" || this.edge.state === "deaf");
  }

  send(text: string): void {
    assert(this.open, "sent on a closed connection");
    const message = JSON.parse(text) as PlayerMessage;
    this.network.sent.push({ ...message, edge: this.edge.name, at: this.network.now() });
    this.network.later(() => this.edge.state === "well" && !this.severed && this.answer(message));
  }

  close(): void {
    this.open = false;
  }

  /** The edge closes it. */
  hangUp(): void {
    if (!this.open) return;
    this.open = false;
    this.events.closed();
  }

  say(message: EdgeMessage | ArrayBuffer): void {
    if (!this.speaks) return;
    this.spokeAt = this.network.now();
    const data = message instanceof ArrayBuffer ? message : JSON.stringify(message);
    this.network.later(() => {
      if (!this.open) return;
      if (message instanceof ArrayBuffer) this.network.noteArrival(new DataView(message));
      else this.network.heard.push(message);
      this.events.received(data);
    });
  }

  /** Sends from `frame` on, three frames a message. */
  flow(frame: number, dueIn = 0): void {
    this.next = frame;
    this.before = LECTURE.frames;
    this.dueAt = this.network.now() + dueIn;
  }

  /** Its stream server fails. Requires `flowing`. */
  interrupt(): void {
    const frame = this.next!;
    this.say({ type: "interrupted", frame });
    this.leadIn = false;
    this.awaitPlace(frame);
  }

  rewind(frame: number): void {
    this.say({ type: "rewound", frame });
    this.flow(frame, OPENING_MS);
    this.leadIn = true;
  }

  detach(reason: string, retry_ms = 0): void {
    this.next = this.recovery = undefined;
    this.say({ type: "detached", reason, retry_ms });
  }

  /** Requires `flowing`. */
  offerHandover(edge: string, framesAhead = 36): void {
    const due_in_ms = this.dueAt - this.network.now() + (framesAhead * 4000) / this.speed;
    this.say({ type: "handover", edge, stream: 5, frame: this.next! + framesAhead, due_in_ms });
  }

  step(): void {
    if (this.edge.state === "dead" && !this.severed) return this.hangUp();
    if (!this.open || !this.speaks) return;
    const now = this.network.now();
    const { recovery } = this;
    if (recovery && !recovery.sequence && now > recovery.since + ANSWER_WITHIN_MS) {
      this.detach("slow_reader");
    }
    if (this.next !== undefined && this.next < this.before && now >= this.dueAt) {
      const missed = this.leadIn ? this.next % LECTURE.key_interval : 0;
      if (missed > 0) this.say(encodeFrames(2, this.next - missed, missed, 40, now));
      this.leadIn = false;
      const count = Math.min(3, this.before - this.next);
      const period = 4000 / this.speed / this.edge.steering;
      this.say(encodeFrames(1, this.next, count, period, this.dueAt, this.edge.shared));
      this.next += count;
      this.dueAt += count * period;
    }
    if (now > this.spokeAt + 400) this.say({ type: "beat" });
  }

  private awaitPlace(frame: number): void {
    this.next = undefined;
    this.recovery = { frame, since: this.network.now() };
    if (this.edge.hasty) this.goOn(frame);
  }

  private goOn(frame: number): void {
    this.recovery = undefined;
    this.network.recoveredAt.set(frame, this.network.now());
    this.flow(frame, OPENING_MS);
  }

  private answer(message: PlayerMessage): void {
    if (message.type === "play") this.answerPlay(message);
    if (message.type === "save") this.save(message, message.interrupted === this.recovery?.frame);
    if (message.type !== "halt") return;
    this.before = message.before ?? 0;
    this.recovery = undefined;
  }

  private save(save: Save, isPlace: boolean): void {
    const [{ sequence, position }, { viewing, beganAt }] = [save, this];
    if (this.recovery && isPlace) this.recovery.sequence = sequence;
    this.network.later(() => {
      const reason = this.edge.saveFailure;
      const answer: EdgeMessage =
        reason === "no_quorum"
          ? { type: "unsaved", sequence, reason }
          : this.network.store.save(viewing, save, reason === "superseded", beganAt);
      if (viewing !== this.viewing) return;
      this.say(answer);
      if (reason !== "no_quorum") this.beganAt = undefined;
      if (answer.type === "ticket") return;
      if (answer.type === "saved") this.acknowledged = position;
      if (this.recovery?.sequence !== sequence) return;
      const { frame } = this.recovery;
      this.recovery = undefined;
      const mustGoBack =
        reason === "no_quorum" && position >= frame && position > this.acknowledged;
      if (mustGoBack) this.rewind(this.acknowledged);
      else this.goOn(frame);
    }, this.edge.storeDelay);
  }

  private answerPlay(play: PlayMessage): void {
    const stored = this.network.store.continuation(play.skip_glances);
    const { request, frame = stored! < LECTURE.frames ? stored! : 0 } = play;
    const needsNoSlot = play.feed === false && this.edge.refusal === "no_slot";
    const fits = play.feed === false || (this.booked && this.booked.rendition === play.rendition);
    const refusal = this.edge.full && !fits ? "edge_full" : this.edge.refusal;
    const reason = needsNoSlot ? undefined : refusal;
    if (reason) return this.say({ type: "refused", request, reason, retry_ms: 400 });
    const due_in_ms = play.due_in_ms && play.due_in_ms + this.edge.lateness;
    const viewing =
      play.reason === "start" ? (play.device ?? this.network.beginViewing()) : play.viewing!;
    this.viewing = viewing;
    if (play.reason === "start") this.beganAt = play.frame ?? stored;
    this.say({
      type: "admitted",
      request,
      frame,
      frames: LECTURE.frames,
      viewing,
      due_in_ms,
      stamp: this.network.now(),
      clock: this.network.now(),
      ...(this.network.wantsSeen && { seen: true }),
    });
    this.next = this.recovery = undefined;
    this.acknowledged = play.acknowledged ?? 0;
    if (play.feed === false) return;
    this.speed = play.speed;
    this.booked = play;
    const jump = (play.reason === "start" || play.reason === "seek") && !play.patience_ms;
    this.leadIn = jump || (play.reason === "recover" && !play.stream);
    // The worst that a patient request can get: nobody's stream passes.
    if (play.reason !== "recover")
      return this.flow(frame, due_in_ms ?? play.patience_ms ?? OPENING_MS);
    if (!play.save) return this.goOn(frame);
    this.awaitPlace(frame);
    this.save(play.save, true);
  }
}

export class Network implements Environment {
  wantsSeen = false;
  readonly a = new Edge("a");
  readonly b = new Edge("b");
  /** In no route, unless a test puts it in one. */
  readonly c = new Edge("c");
  readonly sent: Sent<PlayerMessage>[] = [];
  /** The control messages that have reached the player. */
  readonly heard: EdgeMessage[] = [];
  /** The frames with which an edge went on after a failure, and when. */
  readonly recoveredAt = new Map<number, number>();
  /** When a message that begins with each frame last reached the player. */
  readonly arrivedAt = new Map<number, number>();
  readonly store = new Store(() => this.now());
  protected time = 1000;
  private lastViewing = 41;
  private connections: Connection[] = [];
  private readonly pending: { at: number; run: () => unknown }[] = [];

  constructor(private seed = 1) {}

  /** The latest place in the store. */
  get stored(): number | undefined {
    return this.store.frames[0];
  }

  get openConnections(): Connection[] {
    return (this.connections = this.connections.filter(({ open }) => open));
  }

  get plays(): Sent<PlayMessage>[] {
    return this.sent.filter((message) => message.type === "play");
  }

  get saves(): Sent<Save>[] {
    return this.sent.filter((message) => message.type === "save");
  }

  noteArrival(frames: DataView): void {
    if (frames.byteLength >= 8 && frames.getUint8(0) === 1)
      this.arrivedAt.set(frames.getUint32(4, true), this.time);
  }

  now(): number {
    return this.time;
  }

  random(): number {
    this.seed = (this.seed * 48_271) % 2_147_483_647;
    return this.seed / 2_147_483_647;
  }

  edge(name: string): Edge {
    return [this.a, this.b, this.c].find((edge) => edge.name === name.split("/").at(-1))!;
  }

  dial(name: string, first: PlayerMessage, events: SocketEvents): Connection {
    const connection = new Connection(this, this.edge(name), events);
    this.connections.push(connection);
    const shake = (): void => {
      if (!connection.open) return;
      this.later(() => connection.open && connection.speaks && events.opened(), 2 * ONE_WAY_MS);
      connection.send(JSON.stringify(first));
    };
    if (connection.edge.handshakeDelay > 0) this.later(shake, connection.edge.handshakeDelay);
    else shake();
    return connection;
  }

  beginViewing(): number {
    return ++this.lastViewing;
  }

  later(run: () => unknown, delay = ONE_WAY_MS): void {
    this.pending.push({ at: this.time + delay, run });
    this.pending.sort((one, other) => one.at - other.at);
  }

  /** Does what is due now. `afterEach` follows every delivery. */
  protected step(afterEach?: () => void): void {
    while ((this.pending[0]?.at ?? Infinity) <= this.time) {
      this.pending.shift()?.run();
      afterEach?.();
    }
    for (const connection of this.openConnections) connection.step();
  }
}
