// What the player remembers on the device. An embedded page may be denied storage, and then
// remembers for as long as it is open.

const PUT_AWAY = "convoy.put-away";
const MOST_PUT_AWAY = 500;

const unstored = new Map<string, unknown>();

/** Undefined if there is none. The caller checks it, as any script of the site can write here. */
export function recall(key: string): unknown {
  if (unstored.has(key)) return unstored.get(key);
  try {
    return JSON.parse(window.localStorage.getItem(key) ?? "") as unknown;
  } catch {
    return undefined;
  }
}

export function remember(key: string, value: unknown): void {
  try {
    window.localStorage.setItem(key, JSON.stringify(value));
    unstored.delete(key);
  } catch {
    unstored.set(key, value);
  }
}

/** Tells this browser from the student's others, across reloads. It proves nothing. */
export function clientNumber(): number {
  const key = "convoy.client";
  const known = recall(key);
  if (typeof known === "number" && known > 0 && known === known >>> 0) return known;
  const fresh = 1 + Math.floor(Math.random() * 0xffff_ffff);
  remember(key, fresh);
  // With no storage, the size of the screen still tells a phone from a laptop.
  if (unstored.has(key)) unstored.set(key, screen.width * screen.height + 1);
  return recall(key) as number;
}

/** Names them by their viewings. */
export function offersPutAway(): number[] {
  const known = recall(PUT_AWAY);
  return Array.isArray(known) ? known.map(Number) : [];
}

export function putOffersAway(viewings: number[]): void {
  remember(PUT_AWAY, [...new Set([...viewings, ...offersPutAway()])].slice(0, MOST_PUT_AWAY));
}

/**
 * To the site's other tabs and frames. Firefox denies it wherever it denies storage, and a sandbox's
 * would reach nobody.
 */
export function openChannel(name: string): BroadcastChannel | undefined {
  try {
    return window.origin === "null" ? undefined : new BroadcastChannel(name);
  } catch {
    return undefined;
  }
}
