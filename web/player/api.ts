import { expiryOf, permitTheSame, studentOf } from "./claims.js";
import type { Rendition } from "./core/ladder.js";
import type { KeptPlace, Route } from "./core/protocol.js";

/** As docs/lectures.md describes it. */
export interface Lecture {
  id: number;
  title: string;
  course?: string | null;
  recording?: number;
  untrimmed_recording?: number;
  frames: number;
  key_interval: number;
  synthetic: boolean;
  picture: { codec: string; width: number; height: number } | null;
  renditions?: Rendition[];
  sound: { codec: string; sample_rate: number; channels: number } | null;
  caption_tracks?: { language: string }[];
  captions: { language: string } | null;
  sound_rendition?: Pick<Rendition, "id" | "mean_kbit_s" | "peak_kbit_s"> | null;
  thumbnail_interval?: number | null;
  chapters?: { frame: number; title: string }[];
  trim?: { first: number } | null;
  /** It may be downloaded, and played by HLS. */
  downloads?: boolean;
  /** Null until the copies for that are made. */
  download_bytes?: number | null;
}

/** A trim changes no frame's number, so links, notes and saved places stay right. */
export function firstFrame(lecture: Lecture): number {
  return lecture.trim?.first ?? 0;
}

/** Where a student with that kept place goes on. A finished lecture starts again. */
export function resumedAt(lecture: Lecture, place = 0): number {
  return Math.max(place < lecture.frames ? place : 0, firstFrame(lecture));
}

/** Nobody continues from a place that a trim has cut off, so that one is kept. */
export function continuable(lecture: Lecture, place?: number): number | undefined {
  return place! >= firstFrame(lecture) && place! <= lecture.frames ? place : undefined;
}

/** The lecture's captions in the wanted language, of any region, or else its first. */
export function captionLanguage(lecture: Lecture, wanted?: string): string | undefined {
  const { caption_tracks: tracks = [] } = lecture;
  const track =
    tracks.find(({ language }) => language === wanted) ??
    tracks.find(({ language }) => language.split("-")[0] === wanted?.split("-")[0]);
  return (track ?? lecture.captions)?.language;
}

export interface Start {
  route: Route;
  /** The edge is starting, so its route names no other. */
  mapless?: boolean;
  /** The latest first. Absent if the store gave no answer. */
  places?: KeptPlace[];
  /** The edge's Unix time. */
  time?: number;
  /** A stamp for saves. */
  clock?: number;
}

export interface Credentials {
  token: string;
  /** Called when the token is about to expire or has been refused. */
  refreshToken?: () => Promise<string>;
}

export class HttpError extends Error {
  constructor(
    readonly status: number,
    readonly body = "",
    /** The time until the lecture's release, if that is the reason. Infinite if none is set. */
    readonly opensIn?: number,
    /** What is wrong with the token, if that is the reason. */
    readonly code?: string,
  ) {
    super(`HTTP status ${status}`);
  }

  static of({ status, headers }: Response, body: string): HttpError {
    const unscheduled = body.startsWith("This lecture is not released");
    const wait = status === 403 && (unscheduled ? Infinity : Number(headers.get("Retry-After")));
    const code = /error_description="(\w+)"/.exec(headers.get("WWW-Authenticate") ?? "")?.[1];
    return new HttpError(status, body, wait ? 1000 * wait : undefined, code);
  }
}

/** An edge was reached, and says that it cannot serve the request now. */
export class Unable extends HttpError {}

const TIMEOUT_MS = 5000;
const HEDGE_MS = 500;
// An edge that has been quick gets its first rival sooner, which leaves a start time for the rest.
const LEAST_HEDGE_MS = 100;
// In an outage every player asks, and a large route names every edge.
const MOST_OTHER_EDGES = 3;
const RENEW_BEFORE_MS = 60_000;
const RENEW_AT_MOST_EVERY_MS = 10_000;
const RENEW_AFTER_FAILURE_MS = 2000;

export function delay(milliseconds: number): Promise<undefined> {
  return new Promise((resolve) => setTimeout(() => resolve(undefined), milliseconds));
}

/** A proxy answers for an edge that it no longer has. Only an edge lets any origin read it. */
function isFromAnEdge({ ok, type, headers }: Response): boolean {
  return ok || type === "cors" || headers.has("Access-Control-Allow-Origin");
}

/** What the page has learnt of a server's edges. */
interface KnownEdges {
  all?: string[];
  /** The one that answered last. */
  host: string;
  /** How long it took. */
  took?: number;
}

/** The catalogue's script shares the player's. */
function knownEdges(home: string): KnownEdges {
  const page = window as unknown as { [key: symbol]: KnownEdges | undefined };
  return (page[Symbol.for(`convoy.edges ${home}`)] ??= { host: home });
}

/** Ends a request that has made no progress for `TIMEOUT_MS`. */
class Deadline {
  private readonly controller = new AbortController();
  readonly signal = this.controller.signal;
  private latest?: AbortSignal;

  constructor() {
    this.renew();
  }

  renew(): void {
    const timeout = (this.latest = AbortSignal.timeout(TIMEOUT_MS));
    timeout.onabort = () => timeout === this.latest && this.controller.abort();
  }
}

const deadlines = new WeakMap<Response, Deadline>();

/** The HTTP side of the edges, and the token that it and the sockets need. It serves one student. */
export class Api {
  /** Why the token was last refused. */
  refusal?: HttpError;
  /** The server's host, and its path prefix if it is behind a proxy. Edges are named alike. */
  private readonly home: string;
  private readonly edges: KnownEdges;
  private ownToken = "";
  /** The latest that permits the same as one that an edge has taken. */
  private provenToken?: string;
  private left = false;
  /** The edge that takes the next `post`. */
  private postTo?: string;
  private named?: string;
  private renewal = Promise.resolve();
  private renewedAt = -Infinity;
  /** How far the device's clock is behind the edges'. Never negative, as an edge's may be slow. */
  private clockLag = 0;

  constructor(
    readonly server: URL,
    readonly credentials: Credentials,
  ) {
    this.home = server.host + server.pathname.replace(/\/(index\.html)?$/, "");
    this.edges = knownEdges(this.home);
  }

  /** The page's token, or the last before the page went on to another student. */
  get token(): string {
    this.keepToken();
    const { left, provenToken } = this;
    return left && provenToken && this.lifeLeft(provenToken) > 0 ? provenToken : this.ownToken;
  }

  /** Whom the first token with a name was for. */
  get student(): string | undefined {
    return (this.named ??= studentOf(this.credentials.token));
  }

  get studentChanged(): boolean {
    const { student } = this;
    return (studentOf(this.credentials.token) ?? student) !== student;
  }

  /** The edge that answered last, or the proxy that stands before all of them. */
  get entrance(): string {
    const { host } = this.edges;
    return host.startsWith(`${this.home}/`) ? this.home : host;
  }

  get knowsEdges(): boolean {
    return this.edges.all !== undefined;
  }

  /** Those to ask in turn: the one that answered last, the server, and a few at random. */
  get hosts(): Set<string> {
    const { all = [], host } = this.edges;
    const from = Math.floor(Math.random() * all.length);
    return new Set([host, this.home, ...[...all, ...all].slice(from, from + MOST_OTHER_EDGES)]);
  }

  /** In kbit/s, of the page's fastest download from the server, such as a poster. 0 if it had none. */
  get downloadRate(): number {
    const rates = (performance.getEntriesByType("resource") as PerformanceResourceTiming[])
      .filter(({ name }) => name.startsWith(`${this.server.origin}/`))
      .map((each) => (8 * each.transferSize) / Math.max(each.responseEnd - each.requestStart, 1));
    return Math.max(0, ...rates);
  }

  /** Call when the page has set one. */
  keepToken(): void {
    if (!this.studentChanged) this.ownToken = this.credentials.token.trim();
    if (this.provenToken && permitTheSame(this.provenToken, this.ownToken))
      this.provenToken = this.ownToken;
  }

  /** The page's token may now be for its next lecture alone, and a last save may be owed. */
  leaveLecture(): void {
    this.left = true;
  }

  /** A few of these are asked too when the server does not answer. */
  learnEdges(edges: string[]): void {
    this.edges.all = [...new Set(edges)];
  }

  /** For a page that has been given no route. */
  async findEdges(): Promise<void> {
    if (this.knowsEdges) return;
    const map = await this.json<{ edges: { address: string }[] }>("map?few=1").catch(
      () => undefined,
    );
    if (map) this.learnEdges(map.edges.map(({ address }) => address));
  }

  /** Whether the edge is there, and would take the token. */
  async reaches(edge: string, lecture: number): Promise<boolean> {
    try {
      const response = await this.fetchFrom(edge, `lectures/${lecture}`, { cache: "no-store" });
      await response.text();
      return isFromAnEdge(response) && response.status !== 401;
    } catch {
      return false;
    }
  }

  async json<Answer>(path: string): Promise<Answer> {
    // After Back a browser would answer from its cache, with an old place.
    return (await (await this.get(path, "no-store")).json()) as Answer;
  }

  async start(lecture: number, speed: number): Promise<Start> {
    const start = await this.json<Start>(`lectures/${lecture}/start?speed=${speed}`);
    if (start.time) this.clockLag = Math.max(0, 1000 * start.time - Date.now());
    return start;
  }

  /** To one edge, and after a failure the next goes to another. The request outlasts the page. */
  async post<Answer>(path: string, message: object): Promise<Answer> {
    const edge = (this.postTo ??= this.entrance);
    const options = { method: "POST", body: JSON.stringify(message), keepalive: true };
    try {
      const response = await this.withGoodToken(() => this.fetchFrom(edge, path, options));
      return (await response.json()) as Answer;
    } catch (error) {
      const others = [...this.hosts].filter((host) => host !== edge);
      this.postTo = others[Math.floor(Math.random() * others.length)];
      throw error;
    }
  }

  /** A file may take any time, as long as it keeps coming and is `wanted`. */
  async blob(
    path: string,
    cache: RequestCache = "default",
    wanted = (): boolean => true,
  ): Promise<Blob> {
    const response = await this.get(path, cache);
    const reader = response.body!.getReader();
    const parts: Uint8Array[] = [];
    for (let part; !(part = await reader.read()).done;) {
      if (!wanted()) {
        await reader.cancel();
        throw new DOMException("The file is no longer wanted.", "AbortError");
      }
      parts.push(part.value);
      deadlines.get(response)!.renew();
    }
    return new Blob(parts, { type: response.headers.get("Content-Type") ?? "" });
  }

  openSocket(edge: string, first?: string): WebSocket {
    const scheme = this.server.protocol === "https:" ? "wss" : "ws";
    const query = first === undefined ? "" : `?first=${encodeURIComponent(first)}`;
    const url = `${scheme}://${edge}/v1/watch${query}`;
    return this.connect(url, ["convoy.v1", `token.${this.token}`]);
  }

  /** So that a failover never has to wait for a new token. */
  renewTokenIfExpiring(): void {
    if (this.lifeLeft(this.token) < RENEW_BEFORE_MS) void this.renewToken();
  }

  protected connect(url: string, protocols: string[]): WebSocket {
    return new WebSocket(url, protocols);
  }

  private lifeLeft(token: string): number {
    return expiryOf(token) - Date.now() - this.clockLag;
  }

  private renewToken(): Promise<void> {
    const { credentials } = this;
    const old = credentials.token;
    if (this.studentChanged) return Promise.resolve();
    if (credentials.refreshToken && performance.now() > this.renewedAt + RENEW_AT_MOST_EVERY_MS) {
      this.renewedAt = performance.now();
      this.renewal = credentials.refreshToken().then(
        (token) => {
          // The page may have set one itself meanwhile, perhaps for the next student.
          if (credentials.token === old) credentials.token = token;
        },
        (error) => {
          this.renewedAt -= RENEW_AT_MOST_EVERY_MS - RENEW_AFTER_FAILURE_MS;
          console.error(error);
        },
      );
    }
    return this.renewal;
  }

  private get(path: string, cache: RequestCache): Promise<Response> {
    return this.withGoodToken(() => this.askAnyEdge(path, cache));
  }

  /** Asks once more if the token is refused and the page can renew it. Throws unless it is `ok`. */
  private async withGoodToken(ask: () => Promise<Response>): Promise<Response> {
    let response = await ask();
    if (response.status === 401 && this.credentials.refreshToken) {
      await Promise.race([this.renewToken(), delay(TIMEOUT_MS)]);
      response = await ask();
    }
    if (response.ok) return response;
    const error = HttpError.of(response, await response.text());
    if (error.status === 401) this.refusal = error;
    throw error;
  }

  private async askAnyEdge(path: string, cache: RequestCache): Promise<Response> {
    const attempts: Promise<Response>[] = [];
    const anyAnswer = (): Promise<Response | undefined> =>
      Promise.any(attempts).catch(() => undefined);
    let hedge = Math.min(Math.max(2 * (this.edges.took ?? HEDGE_MS), LEAST_HEDGE_MS), HEDGE_MS);
    let unanswered = true;
    for (const host of this.hosts) {
      const asked = performance.now();
      const note = (response: Response): Response => {
        if (unanswered) Object.assign(this.edges, { host, took: performance.now() - asked });
        unanswered = false;
        return response;
      };
      attempts.push(this.ask(host, path, cache).then(note));
      if (await Promise.race([anyAnswer(), delay(hedge)])) break;
      hedge = HEDGE_MS;
    }
    const response = await anyAnswer();
    if (response) return response;
    const failures = await Promise.all(attempts.map((each) => each.catch((why: unknown) => why)));
    throw (failures.find((why) => why instanceof Unable) as Unable) ?? new HttpError(503);
  }

  private async ask(host: string, path: string, cache: RequestCache): Promise<Response> {
    const { token } = this;
    const response = await this.fetchFrom(host, path, { cache });
    if (response.ok) this.provenToken = token;
    const answered = response.status < 500 && (host === this.home || isFromAnEdge(response));
    if (!answered)
      throw isFromAnEdge(response) ? new Unable(503, await response.text()) : new HttpError(503);
    return response;
  }

  private async fetchFrom(host: string, path: string, options: RequestInit): Promise<Response> {
    const { token } = this;
    const deadline = new Deadline();
    const response = await fetch(`${this.server.protocol}//${host}/v1/${path}`, {
      headers: { Authorization: `Bearer ${token}` },
      signal: deadline.signal,
      ...options,
    });
    deadlines.set(response, deadline);
    // Its key may have been retired since.
    if (response.status === 401 && token === this.provenToken) this.provenToken = undefined;
    return response;
  }
}
