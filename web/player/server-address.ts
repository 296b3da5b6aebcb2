/**
 * What the `server` attribute names, or undefined if that is no web address. `HOST:PORT`, as edges
 * are named everywhere else, takes the script's scheme.
 */
export function serverAddress(attribute: string | null, script: string): URL | undefined {
  const text = attribute?.trim() || "./";
  try {
    const url = new URL(/^([./]|https?:)|:\/\//i.test(text) ? text : `//${text}`, script);
    return /^https?:$/.test(url.protocol) ? url : undefined;
  } catch {
    return undefined;
  }
}
