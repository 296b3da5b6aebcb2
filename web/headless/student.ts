// The web player in Node.js: its session, HTTP client and core, with no decoder and no page.

import WebSocket from "ws";
import { Api } from "../player/api.js";
import { Departures } from "../player/core/departures.js";
import type { FrameBuffer } from "../player/core/frame-buffer.js";
import { DEFAULT_LIMITS } from "../player/core/frame-buffer.js";
import { NORMAL_SPEED } from "../player/core/protocol.js";
import { Painter } from "../player/media/painter.js";
import { PageSockets } from "../player/page-sockets.js";
import { Session } from "../player/session.js";

const REFRESH_MS = 1000 / 60;

Object.assign(globalThis, { window: globalThis });

export interface StudentOptions {
  server: string;
  token: string;
  /** The address that its WebSockets are dialled from. */
  localAddress?: string;
  /** Without it nothing is painted, and the playhead is the screen. */
  onShown?: (frame: number, payload: Uint8Array) => void;
  onDialled?: () => void;
}

class NodeApi extends Api {
  constructor(private readonly options: StudentOptions) {
    super(new URL(options.server), options);
  }

  protected override connect(url: string, protocols: string[]): globalThis.WebSocket {
    const { localAddress, onDialled } = this.options;
    const socket = new WebSocket(url, protocols, { localAddress });
    // As in a browser, a failure shows as the close that follows it.
    socket.on("error", () => undefined);
    onDialled?.();
    return socket as unknown as globalThis.WebSocket;
  }
}

/** One device. It watches one lecture at a time, on a display that refreshes 60 times a second. */
export class Student {
  session?: Session;
  private readonly departures = new Departures();
  private readonly sockets = new PageSockets();
  private display?: NodeJS.Timeout;

  constructor(private readonly options: StudentOptions) {}

  /** As a page does before the student presses Play. With no frame, it continues. */
  load(lecture: number, frame?: number, server = this.options.server): Promise<Session> {
    return Session.open(new NodeApi({ ...this.options, server }), {
      lecture,
      frame,
      speed: NORMAL_SPEED,
      limits: DEFAULT_LIMITS,
      departures: this.departures,
      sockets: this.sockets,
      onTick() {},
      onTrouble() {},
    });
  }

  /** Leaves the lecture before it. */
  show(session: Session): Session {
    this.close();
    const { onShown } = this.options;
    const paint = (buffer: FrameBuffer, wanted: number): boolean => {
      const payload = buffer.at(wanted);
      if (!payload || !buffer.at(buffer.keyBefore(wanted))) return false;
      onShown?.(wanted, payload);
      return true;
    };
    const painter = new Painter({ prepare() {}, paint, close() {} }, () => undefined);
    this.display = setInterval(() => {
      session.tick();
      if (session.viewing && onShown) painter.refresh(session.viewing);
    }, REFRESH_MS);
    return (this.session = session);
  }

  close(): void {
    clearInterval(this.display);
    this.session?.close();
    this.session = undefined;
  }
}
