import { BEAT_MS } from "./core/timing.js";

// An edge keeps a connection that has asked for nothing for a minute.
const LIFETIME_MS = 50_000;

/** A connection made while the student reads the page, which spares the first play a handshake. */
export class WarmSocket {
  ended = false;
  private readonly timer: number;

  constructor(
    private readonly socket: WebSocket,
    private readonly edge: string,
    private readonly token: string,
  ) {
    const until = performance.now() + LIFETIME_MS;
    this.timer = window.setInterval(() => {
      if (performance.now() > until) this.close();
      else if (this.open) this.socket.send(JSON.stringify({ type: "beat" }));
    }, BEAT_MS);
  }

  private get open(): boolean {
    return this.socket.readyState === this.socket.OPEN;
  }

  serves(edge: string, token: string): boolean {
    return this.open && edge === this.edge && token === this.token;
  }

  /** Ends this. Returns the socket if it `serves`. */
  take(edge: string, token: string): WebSocket | undefined {
    if (!this.serves(edge, token)) return void this.close();
    clearInterval(this.timer);
    return this.socket;
  }

  close(): void {
    this.ended = true;
    clearInterval(this.timer);
    this.socket.close();
  }
}
