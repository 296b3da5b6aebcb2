import { type Api, delay, HttpError } from "./api.js";
import type { EdgeMessage, Message, Play } from "./core/protocol.js";

type Answer = Message<"admitted" | "refused"> | undefined;

// More than the longest by which a browser delays a handshake after others have failed.
const PATIENCE_MS = 6000;
const SECOND_PATIENCE_MS = 2000;
const LEAST_PATIENCE_MS = 700;

/** A new link to the lecture's MP4 file or HLS, which an edge has just had room to answer. */
export async function linkToCopy(api: Api, lecture: number, kind: "mp4" | "hls"): Promise<string> {
  const links = await api.json<Record<typeof kind, string>>(`lectures/${lecture}/copies`);
  const link = `${api.server.protocol}//${api.entrance}/v1/${links[kind]}`;
  const answer = await fetch(link, { method: "HEAD", signal: AbortSignal.timeout(PATIENCE_MS) });
  if (!answer.ok) throw new HttpError(answer.status);
  return link;
}

/** Some edge answers, and that link's does not, although it is given three times as long. */
export async function hasLostItsEdge(api: Api, lecture: number, link: string): Promise<boolean> {
  const began = performance.now();
  const fails = fetch(link, { method: "HEAD", signal: AbortSignal.timeout(PATIENCE_MS) }).then(
    // A proxy answers for an edge that it cannot reach.
    ({ status }) => status === 502 || status === 504,
    () => true,
  );
  if (!(await api.json(`lectures/${lecture}`).catch(() => false))) return false;
  const patience = Math.max(2 * (performance.now() - began), LEAST_PATIENCE_MS);
  return (await Promise.race([fails, delay(patience)])) ?? true;
}

/** An edge has room for a copy, and a WebSocket to it fails. */
export function onlyHlsGetsThrough(api: Api, lecture: number): Promise<boolean> {
  return socketsFailAfter(api, () => linkToCopy(api, lecture, "hls").then(Boolean, () => false));
}

export function onlyHttpGetsThrough(api: Api, lecture: number): Promise<boolean> {
  return socketsFailAfter(api, () => api.reaches(api.entrance, lecture));
}

/** It must happen twice, as an outage may have begun between the answer and the socket. */
async function socketsFailAfter(api: Api, answers: () => Promise<boolean>): Promise<boolean> {
  for (const patience of [PATIENCE_MS, SECOND_PATIENCE_MS]) {
    if (!(await answers())) return false;
    if (await socketOpens(api, patience)) return false;
  }
  return true;
}

/** An edge has room for it now. It asks as for a still picture, which touches no saved place. */
export async function isAdmitted(api: Api, play: Omit<Play, "reason">): Promise<boolean> {
  const request = JSON.stringify({ ...play, type: "play", request: 1, reason: "seek", viewing: 1 });
  const edges = api.hosts;
  const most = 2 * edges.size;
  for (const edge of edges) {
    const answer = await answerTo(api.openSocket(edge, request));
    if (answer?.type === "admitted") return true;
    // If only its WebSocket fails, so would the others', and a browser holds each against the page.
    if (answer ? answer.everywhere : await api.reaches(edge, play.lecture)) return false;
    if (answer?.also_try && edges.size < most) edges.add(answer.also_try);
  }
  return false;
}

async function answerTo(socket: WebSocket): Promise<Answer> {
  const heard = new Promise<Answer>((resolve) => {
    socket.addEventListener("close", () => resolve(undefined));
    socket.addEventListener("message", ({ data }) => {
      if (typeof data !== "string") return;
      const message = JSON.parse(data) as EdgeMessage;
      if (message.type === "admitted" || message.type === "refused") resolve(message);
    });
  });
  const answer = await Promise.race([heard, delay(PATIENCE_MS)]);
  socket.close();
  return answer;
}

async function socketOpens(api: Api, patience: number): Promise<boolean> {
  const socket = api.openSocket(api.entrance);
  const opens = new Promise<boolean>((resolve) => {
    socket.onopen = socket.onerror = ({ type }: Event) => resolve(type === "open");
  });
  const opened = await Promise.race([opens, delay(patience)]);
  socket.close();
  return opened === true;
}
