import type { Api } from "./api.js";
import type { Socket, SocketEvents } from "./core/environment.js";
import type { PlayerMessage } from "./core/protocol.js";
import type { PageSockets } from "./page-sockets.js";

// Enough for a browser's longest delay of a handshake, and for the player's longest back-off.
const SPARE_MS = 10_000;

/** A connection to an edge that has just answered. It outlives the dial that asked for it. */
interface Spare {
  socket: WebSocket;
  opens: Promise<boolean>;
}

/**
 * Gives one lecture's core its connections. A browser holds failed and cancelled handshakes against
 * the page for minutes. So once several have failed, an edge must answer over HTTP before it is
 * dialled, and that handshake is left to finish, however soon the core gives up on it.
 */
export class Dialler {
  private readonly spares = new Map<string, Spare>();

  constructor(
    private readonly api: Api,
    private readonly page: PageSockets,
    private readonly lecture: number,
    private readonly afterEvent: () => void,
  ) {}

  /** `warm` is an open connection to that edge. */
  dial(edge: string, first: PlayerMessage, events: SocketEvents, warm?: WebSocket): Socket {
    const text = JSON.stringify(first);
    if (!warm && (this.page.wary || this.spares.has(edge)))
      return this.dialWarily(edge, text, events);
    warm?.send(text);
    return this.adopt(warm ?? this.page.open(this.api, edge, text), events);
  }

  private dialWarily(edge: string, first: string, events: SocketEvents): Socket {
    let wanted = true;
    let adopted: Socket | undefined;
    const connect = async (): Promise<void> => {
      const answers = !this.spares.has(edge) && (await this.api.reaches(edge, this.lecture));
      const own = answers && !this.spares.has(edge);
      const spare = own ? this.openSpare(edge) : this.spares.get(edge);
      const opened = await spare?.opens;
      if (!wanted) return;
      if (spare && opened && this.take(edge, spare)) {
        adopted = this.adopt(spare.socket, events);
        adopted.send(first);
        events.opened(own);
      } else {
        events.closed();
      }
      this.afterEvent();
    };
    void connect();
    return {
      send: (text) => adopted?.send(text),
      close: () => {
        wanted = false;
        adopted?.close();
      },
    };
  }

  private openSpare(edge: string): Spare {
    const socket = this.page.open(this.api, edge);
    const opens = new Promise<boolean>((resolve) => {
      socket.addEventListener("open", () => resolve(true));
      socket.addEventListener("close", () => {
        this.take(edge, spare);
        resolve(false);
      });
    });
    const spare: Spare = { socket, opens };
    this.spares.set(edge, spare);
    setTimeout(() => this.take(edge, spare) && socket.close(), SPARE_MS);
    return spare;
  }

  /** False if it is gone already. */
  private take(edge: string, spare: Spare): boolean {
    return this.spares.get(edge) === spare && this.spares.delete(edge);
  }

  private adopt(socket: WebSocket, events: SocketEvents): Socket {
    socket.binaryType = "arraybuffer";
    // The WebSocket of the headless player cannot remove listeners by a signal.
    let listening = true;
    const listen = (
      type: string,
      handle: (event: MessageEvent<string | ArrayBuffer>) => void,
    ): void => {
      socket.addEventListener(type, (event) => {
        if (!listening) return;
        handle(event as MessageEvent<string | ArrayBuffer>);
        this.afterEvent();
      });
    };
    listen("open", () => events.opened());
    listen("message", (event) => events.received(event.data));
    listen("close", () => events.closed());
    return {
      send: (text) => socket.send(text),
      close: () => {
        listening = false;
        socket.close();
      },
    };
  }
}
