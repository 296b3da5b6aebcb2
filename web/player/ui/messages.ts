import { HttpError, Unable } from "../api.js";
import { formatDate, WORDS } from "../words/words.js";

const WHILE_RETRYING: Record<string, string> = {
  edge_full: WORDS.busy,
  no_slot: WORDS.busy,
  unreachable: WORDS.unreachable,
  slow_stream_server: WORDS.slow,
  draining: WORDS.maintenance,
  too_many_requests: WORDS.tooFast,
  no_media: WORDS.unreadable,
  no_quorum: WORDS.noPosition,
};

/** `reason` is the refusal's cause, if it names one. */
export const STALL_WORTH_A_WORD_MS = 8000;

export function messageForRefusal(reason: string, retrying: boolean): string {
  // The student had access when it loaded. To a course's token, a removed lecture is forbidden.
  if (reason === "not_found" || reason === "forbidden") return WORDS.notFound;
  return retrying ? (WHILE_RETRYING[reason] ?? WORDS.outage) : WORDS.notNow;
}

/** For an error that is not final. */
export function messageForOutage(error: unknown): string {
  if (error instanceof HttpError && error.status === 429) return WORDS.tooFast;
  if (!(error instanceof Unable)) return WORDS.unreachable;
  if (error.body.startsWith("No lectures are here yet")) return WORDS.noLectures;
  return error.body.startsWith("Busy") ? WORDS.busy : WORDS.outage;
}

export function messageForSignIn(refusal: HttpError | undefined): string {
  const english = refusal?.body.trim();
  return english
    ? WORDS.refusedSignIn(refusal!.code ?? String(refusal!.status), english)
    : WORDS.expired;
}

/** Undefined if asking again may help. */
export function messageForFinalError(error: unknown): string | undefined {
  const status = error instanceof HttpError ? error.status : 503;
  if (status >= 500 || status === 429) return undefined;
  const opens = /^This lecture opens at (\S+)/.exec((error as HttpError).body)?.[1];
  if (opens) return WORDS.notYet(formatDate(new Date(opens)));
  if ((error as HttpError).opensIn === Infinity) return WORDS.unreleased;
  if (status === 401) return messageForSignIn(error as HttpError);
  return status === 403 ? WORDS.forbidden : WORDS.notFound;
}
