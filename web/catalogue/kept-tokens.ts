// The tokens that a tab keeps, for a reload and for Back. No page can erase those of another tab or
// of another entry of the history. So they are encrypted, and a sign-out destroys the key.

import { expiryOf, permitTheSame } from "../player/claims.js";
import { isLatest, keysOfLatest } from "./latest-student.js";

const NEWEST = "convoy.token";
const CIPHER = "AES-GCM";
const IV_BYTES = 12;

const bytesOf = (text: string): Uint8Array => new TextEncoder().encode(text);

async function cipherKey(key: string): Promise<CryptoKey> {
  const bits = await crypto.subtle.digest("SHA-256", bytesOf(key));
  return crypto.subtle.importKey("raw", bits, CIPHER, false, ["encrypt", "decrypt"]);
}

/** A token gives the same text each time, so entries of the history can be compared. */
async function lock(token: string, key: string): Promise<string> {
  // Over plain HTTP a browser has no ciphers.
  if (!isSecureContext) return token;
  const iv = new Uint8Array(
    await crypto.subtle.digest("SHA-256", bytesOf(key + token)),
    0,
    IV_BYTES,
  );
  const locked = await crypto.subtle.encrypt(
    { name: CIPHER, iv },
    await cipherKey(key),
    bytesOf(token),
  );
  return btoa(String.fromCharCode(...iv, ...new Uint8Array(locked)));
}

async function unlock(text: string, key: string): Promise<string> {
  if (!isSecureContext) return text;
  const bytes = Uint8Array.from(atob(text), (letter) => letter.charCodeAt(0));
  const [iv, locked] = [bytes.subarray(0, IV_BYTES), bytes.subarray(IV_BYTES)];
  return new TextDecoder().decode(
    await crypto.subtle.decrypt({ name: CIPHER, iv }, await cipherKey(key), locked),
  );
}

async function tokenIn(kept: unknown): Promise<string | undefined> {
  if (typeof kept !== "string") return undefined;
  const token = await Promise.any(keysOfLatest().map((key) => unlock(kept, key))).catch(() => "");
  return token && isLatest(token) ? token : undefined;
}

function newestOfTab(): string | null {
  try {
    return sessionStorage.getItem(NEWEST);
  } catch {
    return null;
  }
}

/** The next page in this tab will have this page's sign-in, or like it none. */
export function passOn(): void {
  try {
    if (typeof history.state === "string") sessionStorage.setItem(NEWEST, history.state);
    else sessionStorage.removeItem(NEWEST);
  } catch {
    // A browser that blocks other sites' cookies denies storage to a course page's frame.
  }
}

/** In this page's entry of the history. */
export async function keepToken(token: string): Promise<void> {
  const [key] = keysOfLatest();
  history.replaceState(key ? await lock(token, key) : null, "");
}

export function dropTokens(): void {
  history.replaceState(null, "");
  passOn();
}

/** Each page of the history has the token under which it was opened, as each course has its own. */
export async function keptToken(): Promise<string | undefined> {
  const [own, newest] = await Promise.all([history.state as unknown, newestOfTab()].map(tokenIn));
  const renewed = own && newest && expiryOf(own) < Date.now() && permitTheSame(own, newest);
  return renewed ? newest : (own ?? newest);
}
