import type { Route } from "./core/protocol.js";

/** As docs/lectures.md describes it. */
export interface Lecture {
  id: number;
  title: string;
  frames: number;
  key_interval: number;
  synthetic: boolean;
  picture: { codec: string; width: number; height: number } | null;
  sound: { codec: string; sample_rate: number; channels: number } | null;
  captions: { language: string } | null;
}

export interface Start {
  route: Route;
  position: number | null;
}

export interface Credentials {
  token: string;
  /** Called when the token is about to expire or has been refused. */
  refreshToken?: () => Promise<string>;
}

export class HttpError extends Error {
  constructor(readonly status: number) {
    super(`HTTP status ${status}`);
  }
}

const TIMEOUT_MS = 5000;
const RENEW_BEFORE_MS = 60_000;
const RENEW_AT_MOST_EVERY_MS = 10_000;

/** A token's expiry on the wall clock. Only a hint: the edge is the judge. */
function expiryOf(token: string): number {
  try {
    const claims = token.split(".")[1]?.replaceAll("-", "+").replaceAll("_", "/") ?? "";
    return (JSON.parse(atob(claims)) as { exp: number }).exp * 1000;
  } catch {
    return Infinity;
  }
}

/** The HTTP side of the edges, and the token that it and the sockets need. */
export class Api {
  /** Asked in turn when the server that the page named does not answer. */
  otherEdges: string[] = [];
  private renewal = Promise.resolve();
  private renewedAt = -Infinity;

  constructor(
    private readonly server: URL,
    private readonly credentials: Credentials,
  ) {}

  async json<Answer>(path: string): Promise<Answer> {
    return (await (await this.get(path)).json()) as Answer;
  }

  async blob(path: string): Promise<Blob> {
    return (await this.get(path)).blob();
  }

  openSocket(edge: string, first: string): WebSocket {
    const scheme = this.server.protocol === "https:" ? "wss" : "ws";
    const url = `${scheme}://${edge}/v1/watch?first=${encodeURIComponent(first)}`;
    return new WebSocket(url, ["convoy.v1", `token.${this.credentials.token}`]);
  }

  /** So that a failover never has to wait for a new token. */
  renewTokenIfExpiring(): void {
    if (expiryOf(this.credentials.token) - Date.now() < RENEW_BEFORE_MS) void this.renewToken();
  }

  private renewToken(): Promise<void> {
    const { credentials } = this;
    if (credentials.refreshToken && performance.now() > this.renewedAt + RENEW_AT_MOST_EVERY_MS) {
      this.renewedAt = performance.now();
      this.renewal = credentials
        .refreshToken()
        .then((token) => void (credentials.token = token), console.error);
    }
    return this.renewal;
  }

  private async get(path: string): Promise<Response> {
    let response = await this.askAnyEdge(path);
    if (response.status === 401 && this.credentials.refreshToken) {
      await this.renewToken();
      response = await this.askAnyEdge(path);
    }
    if (!response.ok) throw new HttpError(response.status);
    return response;
  }

  private async askAnyEdge(path: string): Promise<Response> {
    for (const host of new Set([this.server.host, ...this.otherEdges])) {
      const response = await fetch(`${this.server.protocol}//${host}/v1/${path}`, {
        headers: { Authorization: `Bearer ${this.credentials.token}` },
        signal: AbortSignal.timeout(TIMEOUT_MS),
      }).catch(() => undefined);
      if (response && response.status < 500) return response;
    }
    throw new HttpError(503);
  }
}
