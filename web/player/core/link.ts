import type { Environment, Socket } from "./environment.js";
import { decode, type EdgeMessage, type Frames, type PlayerMessage } from "./protocol.js";

export const SILENCE_MS = 700;
// A successor that is greeting thousands of victims is slow, not dead. Hedging covers a dead one.
const HANDSHAKE_MS = 3000;
// Timers that the browser held back can fire before messages that have long been waiting.
const SECOND_LOOK_MS = 50;
const BEAT_MS = 4000;

export interface LinkEvents {
  onOpen(handshake: number): void;
  onMessage(link: Link, message: EdgeMessage | Frames): void;
  onClose(link: Link): void;
}

/** One connection to an edge. */
export class Link {
  heard = -Infinity;
  private readonly socket: Socket;
  private open = false;
  private waitingSince: number;
  private sent: number;
  private doubtedAt = Infinity;

  constructor(
    private readonly environment: Environment,
    readonly edge: string,
    first: PlayerMessage,
    events: LinkEvents,
  ) {
    const dialled = (this.waitingSince = this.sent = environment.now());
    this.socket = environment.dial(edge, first, {
      opened: () => {
        this.open = true;
        this.startWaiting();
        events.onOpen(environment.now() - dialled);
      },
      received: (data) => {
        this.heard = environment.now();
        this.startWaiting();
        let message;
        try {
          message = decode(data);
        } catch {
          return events.onClose(this);
        }
        events.onMessage(this, message);
      },
      closed: () => events.onClose(this),
    });
  }

  send(message: PlayerMessage): void {
    this.sent = this.environment.now();
    this.socket.send(JSON.stringify(message));
  }

  beatIfDue(): void {
    if (this.environment.now() >= this.sent + BEAT_MS) this.send({ type: "beat" });
  }

  /** Silence counts from now. */
  startWaiting(): void {
    this.waitingSince = this.environment.now();
    this.doubtedAt = Infinity;
  }

  isSilent(limit = SILENCE_MS): boolean {
    const now = this.environment.now();
    if (now < this.waitingSince + (this.open ? limit : HANDSHAKE_MS) - SECOND_LOOK_MS) return false;
    this.doubtedAt = Math.min(this.doubtedAt, now);
    return now >= this.doubtedAt + SECOND_LOOK_MS;
  }

  close(): void {
    this.socket.close();
  }
}
