import type { Environment, Socket } from "./environment.js";
import { Wait } from "./pacing.js";
import { decode, type EdgeMessage, type Frames, type PlayerMessage } from "./protocol.js";
import { EDGE_BEAT_MS, LONGEST_MESSAGE_MS, OWN_BEAT_MS, SILENCE_MS } from "./timing.js";

export interface LinkEvents {
  onOpen(link: Link, handshake?: number): void;
  onMessage(link: Link, message: EdgeMessage | Frames): void;
  onClose(link: Link): void;
}

/** One connection to an edge. */
export class Link {
  silence: Wait;
  /** The same, for a shorter limit, as each needs a second look of its own. */
  briefSilence: Wait;
  opened: boolean;
  /** An admission, and what has followed it, while it waits to be proved by a frame. */
  readonly unproven: (EdgeMessage | Frames)[] = [];
  /** The next message is due this long after the last one heard. */
  gap = EDGE_BEAT_MS;
  heard = 0;
  private readonly socket: Socket;
  private waiting?: PlayerMessage;
  private sent: number;
  private framesDue = -Infinity;

  constructor(
    private readonly environment: Environment,
    readonly edge: string,
    first: PlayerMessage,
    events: LinkEvents,
  ) {
    const dialled = (this.sent = environment.now());
    this.silence = new Wait(environment);
    this.briefSilence = new Wait(environment);
    this.opened = environment.isOpen?.(edge) ?? false;
    this.socket = environment.dial(edge, first, {
      opened: (timed = true) => {
        this.opened = true;
        if (this.waiting) this.send(this.waiting);
        events.onOpen(this, timed ? environment.now() - dialled : undefined);
      },
      received: (data) => {
        this.opened = true;
        this.startWaiting();
        let message;
        try {
          message = decode(data);
        } catch {
          return events.onClose(this);
        }
        this.expectNext(message);
        events.onMessage(this, message);
      },
      closed: () => events.onClose(this),
    });
  }

  /** After this much silence, its next message is overdue by more than a stall. */
  get overdueAfter(): number {
    return this.gap + SILENCE_MS;
  }

  /** Before it is open, one message can wait. */
  send(message: PlayerMessage): void {
    this.sent = this.environment.now();
    this.waiting = this.opened ? undefined : message;
    if (this.opened) this.socket.send(JSON.stringify(message));
  }

  beatIfDue(): void {
    if (this.environment.now() >= this.sent + OWN_BEAT_MS) this.send({ type: "beat" });
  }

  /** Silence counts from now. */
  startWaiting(): void {
    this.heard = this.environment.now();
    this.silence = new Wait(this.environment);
    this.briefSilence = new Wait(this.environment);
  }

  close(): void {
    this.socket.close();
  }

  private expectNext(last: EdgeMessage | Frames): void {
    const now = this.environment.now();
    if (last.type === "frames") {
      this.framesDue = now + Math.min(last.payloads.length * last.period, LONGEST_MESSAGE_MS);
    }
    // The frames that were due will not come.
    if (last.type === "admitted") this.framesDue = now;
    this.gap = now < this.framesDue ? this.framesDue - now : EDGE_BEAT_MS;
  }
}
