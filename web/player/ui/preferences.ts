import { NORMAL_SPEED, SPEEDS } from "../core/protocol.js";

export interface Preferences {
  speed: number;
  volume: number;
  muted: boolean;
  captions: boolean;
}

const KEY = "convoy.player.v1";

export function loadPreferences(): Preferences {
  let stored: Partial<Record<keyof Preferences, unknown>> = {};
  try {
    stored = { ...(JSON.parse(localStorage.getItem(KEY) ?? "{}") as object) };
  } catch {
    // An embedded page may be denied storage. The defaults will do.
  }
  const { speed, volume, muted, captions } = stored;
  return {
    speed: SPEEDS.find((offered) => offered === speed) ?? NORMAL_SPEED,
    volume: typeof volume === "number" && volume >= 0 && volume <= 1 ? volume : 1,
    muted: muted === true,
    captions: captions !== false,
  };
}

export function storePreferences(preferences: Preferences): void {
  try {
    localStorage.setItem(KEY, JSON.stringify(preferences));
  } catch {
    // They then last as long as the page.
  }
}
