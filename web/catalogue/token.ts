const KEY = "convoy.token";
const ASK_OTHER_TABS_MS = 300;

/**
 * The student's token. It arrives as "#token=…", which browsers send to no server, and leaves the
 * address bar at once. It is kept only while a tab is open, and open tabs hand it to new ones.
 */
export async function findToken(): Promise<string | null> {
  const arrived = new URLSearchParams(location.hash.slice(1)).get("token");
  if (arrived) {
    sessionStorage.setItem(KEY, arrived);
    history.replaceState(null, "", location.pathname + location.search);
  }
  const tabs = new BroadcastChannel(KEY);
  await new Promise<void>((resolve) => {
    tabs.onmessage = ({ data: offered }: MessageEvent<string | null>) => {
      const mine = sessionStorage.getItem(KEY);
      if (mine && !offered) tabs.postMessage(mine);
      if (mine || !offered) return;
      sessionStorage.setItem(KEY, offered);
      resolve();
    };
    if (sessionStorage.getItem(KEY)) return resolve();
    tabs.postMessage(null);
    setTimeout(resolve, ASK_OTHER_TABS_MS);
  });
  return sessionStorage.getItem(KEY);
}
