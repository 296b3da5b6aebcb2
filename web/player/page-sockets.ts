import type { Api } from "./api.js";
import { WarmSocket } from "./warm-socket.js";

// Chromium delays each handshake of a page by up to 5 s × 2^(n - 16), where n is about its failures
// for each success in the last two to four minutes. This many keep that to a few milliseconds.
const MOST_FAILURES_IN_A_ROW = 6;
const PAUSED_PLAYERS_CONNECTED = 2;

/**
 * What all the players on a page share: the browser's patience with failed handshakes, and the 16
 * connections that an edge allows a student.
 */
export class PageSockets {
  private failuresInARow = 0;
  private warm?: { owner: object; socket: WarmSocket };
  private latestUsed: object[] = [];

  /** One more failed handshake would begin to delay those that follow. */
  get wary(): boolean {
    return this.failuresInARow >= MOST_FAILURES_IN_A_ROW;
  }

  open(api: Api, edge: string, first?: string): WebSocket {
    const socket = api.openSocket(edge, first);
    let opened = false;
    socket.addEventListener("open", () => {
      opened = true;
      this.failuresInARow = 0;
    });
    socket.addEventListener("close", () => opened || this.failuresInARow++);
    return socket;
  }

  /** One connection at most waits for the page's first play. */
  warmUp(player: object, api: Api, edge: string): void {
    if (this.wary || this.warm?.socket.ended === false) return;
    this.warm = { owner: player, socket: new WarmSocket(this.open(api, edge), edge, api.token) };
  }

  takeWarm(edge: string, token: string): WebSocket | undefined {
    const { warm } = this;
    this.warm = undefined;
    return warm?.socket.take(edge, token);
  }

  onUsed(player: object): void {
    this.latestUsed = [...new Set([player, ...this.latestUsed])].slice(0, PAUSED_PLAYERS_CONNECTED);
  }

  mayStayConnected(player: object): boolean {
    return this.latestUsed.includes(player);
  }

  onClosed(player: object): void {
    if (this.warm?.owner === player) this.warm.socket.close();
    this.latestUsed = this.latestUsed.filter((each) => each !== player);
  }
}
