import type { PlayerMessage } from "./protocol.js";

export interface Socket {
  /** Only after `opened`. */
  send(text: string): void;
  /** No event follows. */
  close(): void;
}

export interface SocketEvents {
  /** `timed` is false if an earlier dial began the handshake. */
  opened(timed?: boolean): void;
  received(data: string | ArrayBuffer): void;
  closed(): void;
}

/** All that the code in this folder knows of the world, so tests run it in virtual time. */
export interface Environment {
  /**
   * A dial may wait until the one before it has ended. Browsers do that for one host and port, as
   * behind a proxy, and Firefox for all ports of a machine.
   */
  readonly dialsInTurn?: boolean;
  /** How long a handshake may take before it is cancelled for another. */
  readonly handshakeTurn?: number;
  /** That, and no outage, is why dials fail. */
  readonly tokenRefused?: boolean;
  now(): number;
  /** It may jump, but unlike `now` it runs while the device sleeps. */
  wallTime?(): number;
  random(): number;
  /** Raises no event before it has returned. */
  dial(edge: string, first: PlayerMessage, events: SocketEvents): Socket;
  /** A dial of this edge would need no handshake. */
  isOpen?(edge: string): boolean;
}
