import { HttpError, Unable } from "../api.js";

/** Everything that the player says to a student. */
export const MESSAGES = {
  busy: "A lot of people are watching right now. Trying again…",
  notNow: "That isn’t possible right now, so the lecture carries on. Try again in a moment.",
  unreachable: "Can’t reach the video service. Trying again…",
  outage: "The video service has a fault. Trying again…",
  slow: "The video service is slow to answer. Trying again…",
  maintenance: "The video service is under maintenance. Trying again…",
  tooFast: "That was a lot of requests at once. Trying again…",
  noLectures: "There are no recordings here at the moment.",
  stalled: "The lecture isn’t coming through. Still trying…",
  unreadable: "This part of the lecture can’t be played right now. Still trying…",
  noPosition: "Can’t look up where you left off. Trying again…",
  notFound: "This lecture isn’t available.",
  replaced: "This lecture has a new recording.",
  forbidden: "You don’t have access to this lecture.",
  notYet: (time: Date) => `This lecture opens on ${time.toLocaleString()}.`,
  expired: "Your sign-in has expired. Open the lecture again from your course page.",
  rewound: "After an interruption, the lecture had to go back.",
  unsaved: "Your place isn’t being saved right now. The player keeps trying.",
  erased: "Your saved places were erased. Nothing is saved until you ask, or press Play.",
  elsewhere: (time: string) => `You reached ${time} in another tab or device.`,
  otherPlace: "You have another saved place.",
  otherPlaces: "You have other saved places.",
  blocked: "The browser wants a click before it plays sound. Press Play to start.",
  badServer:
    "This page’s address for the video service is wrong. Please tell your course’s support.",
  insecure: "This page must be opened over HTTPS to play the lecture.",
  picture: "This browser can’t play the lecture. Try a recent Chrome, Edge, Firefox or Safari.",
  sound: "The sound couldn’t be started. Trying again…",
  silent:
    "The lecture has sound, but this browser isn’t playing it. Check your speakers, or try another browser.",
  captions: "The captions couldn’t be loaded. Trying again…",
  copied: "Link copied.",
} as const;

const WHILE_RETRYING: Record<string, string> = {
  edge_full: MESSAGES.busy,
  no_slot: MESSAGES.busy,
  unreachable: MESSAGES.unreachable,
  slow_stream_server: MESSAGES.slow,
  draining: MESSAGES.maintenance,
  too_many_requests: MESSAGES.tooFast,
  no_media: MESSAGES.unreadable,
  no_quorum: MESSAGES.noPosition,
};

/** `reason` is the refusal's cause, if it names one. */
export function messageForRefusal(reason: string, retrying: boolean): string {
  // The student had access when it loaded. To a course's token, a removed lecture is forbidden.
  if (reason === "not_found" || reason === "forbidden") return MESSAGES.notFound;
  return retrying ? (WHILE_RETRYING[reason] ?? MESSAGES.outage) : MESSAGES.notNow;
}

/** For an error that is not final. */
export function messageForOutage(error: unknown): string {
  if (error instanceof HttpError && error.status === 429) return MESSAGES.tooFast;
  if (!(error instanceof Unable)) return MESSAGES.unreachable;
  if (error.body.startsWith("No lectures are here yet")) return MESSAGES.noLectures;
  return error.body.startsWith("Busy") ? MESSAGES.busy : MESSAGES.outage;
}

/** Undefined if asking again may help. */
export function messageForFinalError(error: unknown): string | undefined {
  const status = error instanceof HttpError ? error.status : 503;
  if (status >= 500 || status === 429) return undefined;
  const opens = /^This lecture opens at (\S+)/.exec((error as HttpError).body)?.[1];
  if (opens) return MESSAGES.notYet(new Date(opens));
  if (status === 401) return (error as HttpError).body.trim() || MESSAGES.expired;
  return status === 403 ? MESSAGES.forbidden : MESSAGES.notFound;
}
