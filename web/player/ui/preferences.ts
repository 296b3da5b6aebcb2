import { NORMAL_SPEED, SPEEDS } from "../core/protocol.js";
import { asQuality, type Quality } from "../quality.js";
import { recall, remember } from "../storage.js";
import { LANGUAGE } from "../words/words.js";

export interface Preferences {
  speed: number;
  volume: number;
  muted: boolean;
  captions: boolean;
  /** Of the captions. A lecture that lacks it shows its first. */
  language?: string;
  quality: Quality;
}

const KEY = "convoy.player.v1";

export function loadPreferences(): Preferences {
  const stored: Partial<Record<keyof Preferences, unknown>> = { ...(recall(KEY) as object) };
  const { speed, volume, muted, captions, language, quality } = stored;
  return {
    speed: SPEEDS.find((offered) => offered === speed) ?? NORMAL_SPEED,
    volume: typeof volume === "number" && volume >= 0 && volume <= 1 ? volume : 1,
    muted: muted === true,
    captions: captions !== false,
    language: typeof language === "string" ? language : undefined,
    quality: asQuality(quality),
  };
}

/** The student's choice of captions, or else the page's language. */
export function preferredLanguage(): string | undefined {
  // English is also for all whose own language the pages lack, so it says nothing of the student.
  return loadPreferences().language ?? (LANGUAGE === "en" ? undefined : LANGUAGE);
}

/** The others may have been changed in another tab. */
export function storePreferences(changes: Partial<Preferences>): void {
  remember(KEY, { ...loadPreferences(), ...changes });
}
