// What the player remembers on the device. An embedded page may be denied storage, and then
// remembers for as long as it is open.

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

/** To the site's other tabs and frames. Firefox denies it wherever it denies storage. */
export function openChannel(name: string): BroadcastChannel | undefined {
  try {
    return new BroadcastChannel(name);
  } catch {
    return undefined;
  }
}
