import { type Api, delay, HttpError } from "./api.js";
import type { EdgeMessage, Play } from "./core/protocol.js";

// More than the longest by which a browser delays a handshake after others have failed.
const PATIENCE_MS = 6000;
const SECOND_PATIENCE_MS = 2000;

/** A new link to the lecture's MP4 file or HLS, which an edge has just had room to answer. */
export async function linkToCopy(api: Api, lecture: number, kind: "mp4" | "hls"): Promise<string> {
  const links = await api.json<Record<typeof kind, string>>(`lectures/${lecture}/copies`);
  const link = `${api.server.protocol}//${api.entrance}/v1/${links[kind]}`;
  const answer = await fetch(link, { method: "HEAD", signal: AbortSignal.timeout(PATIENCE_MS) });
  if (!answer.ok) throw new HttpError(answer.status);
  return link;
}

/**
 * An edge has room and answers over HTTP, and then a WebSocket to it fails. It must happen twice,
 * as an outage may have begun between the two.
 */
export async function onlyHlsGetsThrough(api: Api, lecture: number): Promise<boolean> {
  for (const patience of [PATIENCE_MS, SECOND_PATIENCE_MS]) {
    if (!(await linkToCopy(api, lecture, "hls").catch(() => undefined))) return false;
    if (await socketOpens(api, patience)) return false;
  }
  return true;
}

/** An edge has room for it now. It asks as for a still picture, which touches no saved place. */
export async function isAdmitted(api: Api, play: Omit<Play, "reason">): Promise<boolean> {
  const request = { ...play, type: "play", request: 1, reason: "seek", viewing: 1 };
  const socket = api.openSocket(api.entrance, JSON.stringify(request));
  const answer = new Promise<boolean>((resolve) => {
    socket.onclose = () => resolve(false);
    socket.onmessage = ({ data }) => {
      if (typeof data !== "string") return;
      const { type } = JSON.parse(data) as EdgeMessage;
      if (type === "admitted" || type === "refused") resolve(type === "admitted");
    };
  });
  const admitted = await Promise.race([answer, delay(PATIENCE_MS)]);
  socket.close();
  return admitted === true;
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
