// What the page tells the teacher, and what it asks.

import { LANGUAGE } from "../player/words/words.js";
import { Refusal } from "./client.js";
import { explain, part, setText, WORDS } from "./page.js";

const SAY_MS = 8000;
const QUOTED_LETTERS = 20;

let fading = 0;

/** The trouble of a save whose form has been left, and keeps its text. */
export class Unsaved extends Error {
  constructor(readonly reason: unknown) {
    super();
  }
}

export function wordsFor(error: unknown): string {
  if (error instanceof Unsaved) return `${wordsFor(error.reason)} ${WORDS.draftKept}`;
  if (!(error instanceof Refusal)) return WORDS.findings.unavailable;
  if (error.code === "long_title") {
    const letters = [...error.detail];
    return WORDS.longTitle(letters.slice(0, QUOTED_LETTERS).join(""), letters.length);
  }
  const line = lineNotInUtf8(error);
  if (line) return `${explain(error)} ${WORDS.notUtf8(line)}`;
  const quotes = ["bad_time", "twin_chapters", "bad_language"].includes(error.code);
  const tellsMore = quotes || (LANGUAGE === "en" && englishReason(error));
  return tellsMore ? `${explain(error)} (${error.detail})` : explain(error);
}

function lineNotInUtf8({ code, detail }: Refusal): string | undefined {
  return code === "bad_captions" ? /line (\d+) is not UTF-8/.exec(detail)?.[1] : undefined;
}

function englishReason(error: unknown): string {
  const hasOne = error instanceof Refusal && ["invalid", "bad_captions"].includes(error.code);
  return hasOne && !lineNotInUtf8(error) ? error.detail : "";
}

export function clearNotice(): void {
  part("#notice").className = "";
  part("#notice details").hidden = true;
  setText(part("#message"), "");
}

/** It goes under any trouble that is shown, which only the teacher clears. */
export function say(text: string): void {
  const [{ classList }, message] = [part("#notice"), part("#message")];
  const lasting = classList.contains("trouble");
  clearTimeout(fading);
  classList.add("shown");
  setText(message, lasting ? `${message.textContent}\n${text}` : text);
  if (!lasting) fading = window.setTimeout(clearNotice, SAY_MS);
}

/** `about` is a lecture's title, as the teacher may have gone on to another. */
export function sayTrouble(error: unknown, about?: string): void {
  say(about ? `${about}: ${wordsFor(error)}` : wordsFor(error));
  clearTimeout(fading);
  part("#notice").classList.add("trouble");
  if (LANGUAGE === "en" || !englishReason(error)) return;
  part("#notice details").hidden = false;
  setText(part("#notice details p"), englishReason(error));
}

/** Runs `then` only if the teacher presses `yes`. A course page's frame may not call confirm(). */
export function askFirst(question: string, yes: string, then: () => void): void {
  const dialog = part<HTMLDialogElement>("dialog");
  setText(part("#question"), question);
  setText(part("#yes"), yes);
  part("#no").onclick = () => dialog.close();
  part("#yes").onclick = () => {
    dialog.close();
    then();
  };
  dialog.showModal();
}
