import type { Api } from "./api.js";
import type { Channel } from "./frame-channel.js";
import { WarmSocket } from "./warm-socket.js";

// Chromium delays each handshake of a page by up to 5 s × 2^(n - 16), where n is about its failures
// for each success in the last two to four minutes. This many keep that to a few milliseconds.
const MOST_FAILURES_IN_A_ROW = 6;
// A handshake may take this many times as long as the quickest, and more after each that has failed.
const HANDSHAKE_SLACK = 1.5;
const PAUSED_PLAYERS_CONNECTED = 2;
// Hanging up costs a paused viewer their booking, so pages do it only near the edge's limit.
const PAUSED_PAGES_CONNECTED = 7;

interface PageNews {
  name: number;
  used: boolean;
}

/**
 * What all the players on a page share: the browser's patience with failed handshakes, and the 16
 * connections that an edge allows a student.
 */
export class PageSockets {
  quickestHandshake?: number;
  private failuresInARow = 0;
  private warm?: { owner: object; socket: WarmSocket };
  private latestUsed: object[] = [];
  private readonly name = Math.random();
  /** The open pages whose players have been used since this one's. */
  private readonly laterPages = new Set<number>();

  /** `otherPages` are the site's frames and tabs, which use up the same connections. */
  constructor(private readonly otherPages?: Channel) {
    otherPages?.addEventListener("message", ({ data }: { data: PageNews }) => {
      if (data.used) this.laterPages.add(data.name);
      else this.laterPages.delete(data.name);
    });
  }

  /** One more failed handshake would begin to delay those that follow. */
  get wary(): boolean {
    return this.failuresInARow >= MOST_FAILURES_IN_A_ROW;
  }

  /** The latest handshake to end did not succeed. */
  get failing(): boolean {
    return this.failuresInARow > 0;
  }

  /** How long a healthy edge's handshake may take. `guess` serves until one has been timed. */
  handshakeLimit(guess: number): number {
    // A wary page leaves its handshakes to finish anyway.
    const steps = this.wary ? 1 : 1 + this.failuresInARow;
    return (this.quickestHandshake ?? guess) * HANDSHAKE_SLACK ** steps;
  }

  open(api: Api, edge: string, first?: string): WebSocket {
    const socket = api.openSocket(edge, first);
    const dialled = performance.now();
    let opened = false;
    socket.addEventListener("open", () => {
      opened = true;
      this.quickestHandshake = Math.min(
        this.quickestHandshake ?? Infinity,
        performance.now() - dialled,
      );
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

  hasWarm(edge: string, token: string): boolean {
    return this.warm?.socket.serves(edge, token) ?? false;
  }

  takeWarm(edge: string, token: string): WebSocket | undefined {
    const { warm } = this;
    this.warm = undefined;
    return warm?.socket.take(edge, token);
  }

  onUsed(player: object): void {
    this.latestUsed = [...new Set([player, ...this.latestUsed])].slice(0, PAUSED_PLAYERS_CONNECTED);
    this.laterPages.clear();
    this.tellOthers(true);
  }

  /** Where other tabs cannot be counted, each has room for one `frugal` player at most. */
  mayStayConnected(player: object, frugal = false): boolean {
    const { otherPages } = this;
    if (frugal && (!otherPages || (otherPages.withinTab && this.laterPages.size > 0))) return false;
    return this.latestUsed.includes(player) && this.laterPages.size < PAUSED_PAGES_CONNECTED;
  }

  endWarmUp(player: object): void {
    if (this.warm?.owner === player) this.warm.socket.close();
  }

  onClosed(player: object): void {
    this.endWarmUp(player);
    this.latestUsed = this.latestUsed.filter((each) => each !== player);
    if (this.latestUsed.length === 0) this.onLeft();
  }

  /** The page has no connection any more. */
  onLeft(): void {
    this.tellOthers(false);
  }

  private tellOthers(used: boolean): void {
    this.otherPages?.postMessage({ name: this.name, used } satisfies PageNews);
  }
}
