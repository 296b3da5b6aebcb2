// How a launch gives its token to the catalogue, with no need of storage, a cookie or the store.
// The browser's history keeps each address of a tab, and none that a frame's script replaces.

const IN_NAME = /convoy-launch=(.*)$/;

export function openCatalogue(address: URL, token: string): void {
  if (top === self) window.name = `${window.name.replace(IN_NAME, "")}convoy-launch=${token}`;
  // The course page finds its frame by name.
  else address.hash = `launch=${token}`;
  location.replace(address);
}

export function takeLaunch(fragment: URLSearchParams): string | undefined {
  if (top !== self) return fragment.get("launch") ?? undefined;
  const token = IN_NAME.exec(window.name)?.[1];
  window.name = window.name.replace(IN_NAME, "");
  return token;
}
