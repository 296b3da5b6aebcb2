import { FRAMES_PER_SECOND } from "../core/protocol.js";

/** "4:05" or "1:04:05". */
export function formatTime(frame: number): string {
  const total = Math.floor(frame / FRAMES_PER_SECOND);
  const [hours, minutes] = [Math.floor(total / 3600), Math.floor(total / 60) % 60];
  const two = (part: number): string => String(part).padStart(2, "0");
  return `${hours > 0 ? `${hours}:${two(minutes)}` : minutes}:${two(total % 60)}`;
}

/** The frame that "245", "245.2", "4:05" or "4m5s" names. Undefined for anything else. */
export function parseTime(text: string | null): number | undefined {
  const clock = /^(?:(?:(\d+):)?(\d+):)?(\d+(?:\.\d+)?)$/;
  const units = /^(?=\d)(?:(\d+)h)?(?:(\d+)m)?(?:(\d+)s)?$/;
  const match = clock.exec(text ?? "") ?? units.exec(text ?? "");
  if (!match) return undefined;
  const seconds = match.slice(1).reduce((sum, part) => sum * 60 + Number(part ?? 0), 0);
  return Math.round(seconds * FRAMES_PER_SECOND);
}

/**
 * The page's address at a moment, of that `lecture` if the page has several. The fragment is left
 * out, as it may hold a token.
 */
export function linkToFrame(page: string, frame: number, lecture?: number): string {
  const url = new URL(page);
  url.hash = "";
  url.searchParams.set("t", String(Math.floor(frame / FRAMES_PER_SECOND)));
  if (lecture === undefined) url.searchParams.delete("t_lecture");
  else url.searchParams.set("t_lecture", String(lecture));
  return url.href;
}
