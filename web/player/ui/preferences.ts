import { NORMAL_SPEED, SPEEDS } from "../core/protocol.js";
import { recall, remember } from "../storage.js";

export interface Preferences {
  speed: number;
  volume: number;
  muted: boolean;
  captions: boolean;
}

const KEY = "convoy.player.v1";

export function loadPreferences(): Preferences {
  const stored: Partial<Record<keyof Preferences, unknown>> = { ...(recall(KEY) as object) };
  const { speed, volume, muted, captions } = stored;
  return {
    speed: SPEEDS.find((offered) => offered === speed) ?? NORMAL_SPEED,
    volume: typeof volume === "number" && volume >= 0 && volume <= 1 ? volume : 1,
    muted: muted === true,
    captions: captions !== false,
  };
}

export function storePreferences(preferences: Preferences): void {
  remember(KEY, preferences);
}
