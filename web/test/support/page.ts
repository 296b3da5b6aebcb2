// The player's sessions and its HTTP client, on a page whose clock, timers and network are fake.

import type { TestContext } from "node:test";
import { setImmediate as promisesSettled } from "node:timers/promises";
import { Api, type Credentials, type Lecture } from "../../player/api.js";
import { Departures } from "../../player/core/departures.js";
import { DEFAULT_LIMITS } from "../../player/core/frame-buffer.js";
import type { PlayerMessage, Save } from "../../player/core/protocol.js";
import { PageSockets } from "../../player/page-sockets.js";
import { Session, type SessionOptions } from "../../player/session.js";
import {
  type Connection,
  Edge,
  LECTURE,
  Network,
  ONE_WAY_MS,
  routeTo,
  STEP_MS,
} from "./network.js";

export function tokenOf(student: string, serial = 1): string {
  return `header.${btoa(JSON.stringify({ sub: student, jti: serial }))}.signature`;
}

/** Call before importing anything that has words for the student. */
export function speakEnglish(): void {
  Object.assign(globalThis, { location: {}, document: { documentElement: { lang: "en" } } });
  globalThis.navigator ??= { languages: [] } as unknown as Navigator;
}

/** Chromium's rule: handshakes wait longer the more have failed in the last two to four minutes. */
class Throttle {
  pending = 0;
  readonly ends: { at: number; opened: boolean }[] = [];

  delay(now: number, random: number): number {
    const recent = this.ends.filter(({ at }) => at >= (Math.floor(now / 120_000) - 1) * 120_000);
    const opened = recent.filter((end) => end.opened).length;
    const steps = this.pending + Math.floor((recent.length - opened) / (opened + 1));
    return Math.floor((1000 + 4000 * random) * 2 ** (Math.min(steps, 16) - 16));
  }
}

/** The page was served by edge "a". */
export class Page extends Network {
  readonly credentials: Credentials = { token: "first" };
  /** The one that edges accept, beside those of `tokenOf`. */
  validToken = "first";
  /** How far the edges' clocks are ahead of the device's. */
  edgeClockLead = 0;
  httpDelay = ONE_WAY_MS;
  lecture: Partial<Lecture> = LECTURE;
  /** Hosts for which a proxy says 404. */
  readonly retired = new Set<string>();
  readonly throttle = new Throttle();
  readonly dialled: { edge: string; token: string }[] = [];
  route = routeTo("a", "b");
  mapless = false;
  readonly fetched: { edge: string; at: number }[] = [];
  readonly posts: (Save & { at: number })[] = [];
  refusesSockets = false;
  readonly troubles: Parameters<SessionOptions["onTrouble"]>[0][] = [];
  private departures = new Departures();
  private sockets = new PageSockets();
  private readonly intervals = new Map<number, () => void>();

  constructor(context: TestContext, seed?: number) {
    super(seed);
    const { mock } = context;
    mock.method(performance, "now", () => this.now());
    mock.method(Math, "random", () => this.random());
    mock.method(globalThis, "fetch", (url: string, init: RequestInit) => this.fetch(url, init));
    mock.method(globalThis, "setTimeout", (run: () => void, delay: number) =>
      this.later(run, delay),
    );
    mock.method(globalThis, "clearInterval", (id: number) => this.intervals.delete(id));
    mock.method(AbortSignal, "timeout", (delay: number) => {
      const controller = new AbortController();
      this.later(() => controller.abort(), delay);
      return controller.signal;
    });
    const setInterval = (run: () => void, period: number): number => this.repeat(run, period);
    const items = new Map<string, string>();
    const localStorage = {
      getItem: (key: string) => items.get(key) ?? null,
      setItem: (key: string, value: string) => items.set(key, value),
    };
    Object.assign(globalThis, {
      window: { setInterval, localStorage },
      WebSocket: socketsOf(this),
    });
  }

  accepts(token: string): boolean {
    return token === this.validToken || atob(token.split(".")[1] ?? "").includes("jti");
  }

  async open(
    frame?: number,
    credentials = this.credentials,
    more: Partial<SessionOptions> = {},
  ): Promise<Session> {
    let session: Session | undefined;
    const opening = Session.open(new Api(new URL("http://a/"), credentials), {
      lecture: LECTURE.id,
      frame,
      speed: 100,
      limits: DEFAULT_LIMITS,
      departures: this.departures,
      sockets: this.sockets,
      onTick() {},
      onTrouble: (trouble) => this.troubles.push(trouble),
      ...more,
    }).then((opened) => (session = opened));
    do await this.run(50);
    while (!session && this.now() < this.fetched.at(-1)!.at + 1000);
    return opening;
  }

  /** Nothing is told, and only the device's storage is left. */
  reload(): void {
    for (const connection of this.openConnections) connection.close();
    this.intervals.clear();
    this.departures = new Departures();
    this.sockets = new PageSockets();
  }

  /** Opens the lecture and plays it for 8 s. */
  async watch(frame?: number): Promise<Session> {
    const session = await this.open(frame);
    session.play();
    await this.run(8000);
    return session;
  }

  async run(duration: number): Promise<void> {
    for (const end = this.time + duration; this.time < end; this.time += STEP_MS) {
      this.step();
      await promisesSettled();
    }
  }

  private repeat(run: () => void, period: number): number {
    const id = this.random();
    const turn = (): void => {
      if (!this.intervals.has(id)) return;
      run();
      this.later(turn, period);
    };
    this.intervals.set(id, run);
    this.later(turn, period);
    return id;
  }

  private fetch(
    url: string,
    { headers, signal, method, body: sent }: RequestInit,
  ): Promise<Response> {
    const [host, path] = partsOf(url);
    this.fetched.push({ edge: host, at: this.now() });
    const retired = this.retired.has(host);
    const { state, saveFailure } = retired ? new Edge(host) : this.edge(host);
    const token = new Headers(headers).get("Authorization")?.replace("Bearer ", "");
    const valid = token === undefined || this.accepts(token);
    const quorum = saveFailure !== "no_quorum";
    const places = quorum ? this.store.offered : undefined;
    const time = Math.floor((Date.now() + this.edgeClockLead) / 1000);
    const start = { route: this.route, mapless: this.mapless, places, time, clock: this.now() };
    let body: unknown = path.includes("/start") ? start : this.lecture;
    if (path.endsWith("/copies")) body = { hls: "copies/link" };
    const status = retired ? 404 : !valid ? 401 : method === "POST" && !quorum ? 503 : 200;
    if (method === "POST") {
      const save = JSON.parse(sent as string) as Save;
      this.posts.push({ ...save, at: this.now() });
      if (status === 200 && state === "well")
        body = this.store.save(Number(path.split("viewing=")[1]), save, false);
    }
    const response = {
      ok: status === 200,
      status,
      headers: new Headers(retired ? {} : { "Access-Control-Allow-Origin": "*" }),
      json: () => Promise.resolve(body),
      text: () => Promise.resolve(""),
    };
    return new Promise((resolve, reject) => {
      const fail = (): void => reject(new TypeError("Failed to fetch"));
      signal?.addEventListener("abort", fail);
      if (state === "dead") this.later(fail);
      if (state === "well") this.later(() => resolve(response as Response), this.httpDelay);
    });
  }
}

function partsOf(url: string): [edge: string, path: string] {
  return url.replace(/^\w+:\/\//, "").split("/v1/") as [string, string];
}

/** As in a browser, a handshake that is refused or cancelled looks like any other close. */
function socketsOf(page: Page): unknown {
  // A browser shakes hands with one host and port in turn.
  const turns = new Map<string, (() => void)[]>();
  return class extends EventTarget {
    readonly OPEN = 1;
    readyState = 0;
    private connection?: Connection;
    private readonly queue: (() => void)[];
    private readonly shake: () => void;

    constructor(url: string, protocols: string[]) {
      super();
      const [edge] = partsOf(url);
      const beat = { type: "beat" } as const;
      const first = JSON.parse(new URL(url).searchParams.get("first") ?? "null") as PlayerMessage;
      const token = protocols[1]!.replace("token.", "");
      page.dialled.push({ edge, token });
      const { host } = new URL(url);
      this.queue = turns.get(host) ?? [];
      turns.set(host, this.queue);
      this.shake = () => {
        if (this.readyState !== 0) return;
        const valid = page.accepts(token) && !page.refusesSockets;
        const connection = page.dial(edge, (valid && first) || beat, {
          opened: () => this.onOpen(),
          received: (data) => {
            this.onOpen();
            this.dispatchEvent(new MessageEvent("message", { data }));
          },
          closed: () => this.onClose(),
        });
        this.connection = connection;
        if (!valid && page.edge(edge).state === "well") page.later(() => connection.hangUp());
      };
      const wait = page.throttle.delay(page.now(), page.random());
      page.throttle.pending++;
      const join = (): void => {
        if (this.readyState === 0 && this.queue.push(this.shake) === 1) this.shake();
      };
      if (wait > 0) page.later(join, wait);
      else join();
    }

    send(text: string): void {
      this.connection!.send(text);
    }

    close(): void {
      this.connection?.close();
      this.onClose();
    }

    private onOpen(): void {
      if (this.readyState !== 0) return;
      this.endHandshake(true);
      this.readyState = this.OPEN;
      this.dispatchEvent(new Event("open"));
    }

    private onClose(): void {
      if (this.readyState === 3) return;
      if (this.readyState === 0) this.endHandshake(false);
      this.readyState = 3;
      page.later(() => this.dispatchEvent(new Event("close")), 0);
    }

    private endHandshake(opened: boolean): void {
      page.throttle.pending--;
      page.throttle.ends.push({ at: page.now(), opened });
      const place = this.queue.indexOf(this.shake);
      if (place >= 0) this.queue.splice(place, 1);
      if (place === 0) this.queue[0]?.();
    }
  };
}
