import { type Api, delay, HttpError } from "./api.js";

// More than the longest by which a browser delays a handshake after others have failed.
const PATIENCE_MS = 6000;

/** A new link to the lecture's MP4 file or HLS, which an edge has just had room to answer. */
export async function linkToCopy(api: Api, lecture: number, kind: "mp4" | "hls"): Promise<string> {
  const links = await api.json<Record<typeof kind, string>>(`lectures/${lecture}/copies`);
  const link = `${api.server.protocol}//${api.entrance}/v1/${links[kind]}`;
  const answer = await fetch(link, { method: "HEAD", signal: AbortSignal.timeout(PATIENCE_MS) });
  if (!answer.ok) throw new HttpError(answer.status);
  return link;
}

/** An edge has room and answers over HTTP, and then a WebSocket to it fails: that is no outage. */
export async function onlyHlsGetsThrough(api: Api, lecture: number): Promise<boolean> {
  if (!(await linkToCopy(api, lecture, "hls").catch(() => undefined))) return false;
  const socket = api.openSocket(api.entrance);
  const opens = new Promise<boolean>((resolve) => {
    socket.onopen = socket.onerror = ({ type }: Event) => resolve(type === "open");
  });
  const opened = await Promise.race([opens, delay(PATIENCE_MS)]);
  socket.close();
  return !opened;
}
