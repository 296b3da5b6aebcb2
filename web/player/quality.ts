import type { Lecture } from "./api.js";
import type { Rendition } from "./core/ladder.js";

/** What a student chooses. It outlasts the lecture, and the next has other renditions. */
export type Quality = "automatic" | "sound" | { lines: number; kbit_s: number };

export function qualityOf({ width, height, mean_kbit_s }: Rendition): Quality & object {
  return { lines: Math.min(width, height), kbit_s: mean_kbit_s };
}

/** For what was stored on the device. */
export function asQuality(stored: unknown): Quality {
  if (stored === "sound") return stored;
  const { lines, kbit_s } = { ...(stored as Record<string, unknown>) };
  return typeof lines === "number" && typeof kbit_s === "number" ? { lines, kbit_s } : "automatic";
}

/** The lecture's closest rendition. Absent leaves the choice to the player. */
export function chosenRendition(lecture: Lecture, quality: Quality): Rendition | undefined {
  const { renditions = [], sound_rendition: sound } = lecture;
  if (quality === "automatic") return undefined;
  if (quality === "sound") return sound ? { ...sound, codec: "", width: 0, height: 0 } : undefined;
  const off = (rendition: Rendition, by: keyof typeof quality): number =>
    Math.abs(qualityOf(rendition)[by] - quality[by]);
  return [...renditions].sort(
    (a, b) => off(a, "lines") - off(b, "lines") || off(a, "kbit_s") - off(b, "kbit_s"),
  )[0];
}
