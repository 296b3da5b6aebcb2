/**
 * Runs in the page, before its own scripts, and gives its WebSockets a link with no jitter.
 * Chromium's throttle loses time at every chunk, and so carries half of its rate on a busy machine,
 * whose delays the player also takes for a lossy link's. Here a message enters the link when the
 * edge stamped it, and the page's clock does not pass its arrival until it has been delivered.
 */
export function useExactLink(kbit_s: number, latency: number): void {
  const [STAMPED, STAMP_AT] = [2, 20];
  const realNow = performance.now.bind(performance);
  const queue: { at: number; deliver: () => void }[] = [];
  let [freeAt, quickest, clock] = [0, Infinity, 0];

  performance.now = () => (clock = Math.max(clock, Math.min(realNow(), queue[0]?.at ?? Infinity)));

  function sentAt(data: string | ArrayBuffer): number {
    const view = typeof data === "string" ? undefined : new DataView(data);
    if (!view || !(view.getUint8(1) & STAMPED)) return realNow();
    const stamp = Number(view.getBigUint64(STAMP_AT, true));
    quickest = Math.min(quickest, realNow() - stamp);
    return stamp + quickest;
  }

  window.WebSocket = class extends WebSocket {
    constructor(url: string | URL, protocols?: string | string[]) {
      super(url, protocols);
      this.addEventListener("message", (event: MessageEvent<string | ArrayBuffer>) => {
        if (!event.isTrusted) return;
        event.stopImmediatePropagation();
        const { data } = event;
        const bits = 8 * (typeof data === "string" ? data.length : data.byteLength);
        freeAt = Math.max(freeAt, sentAt(data)) + bits / kbit_s;
        const at = freeAt + latency;
        queue.push({
          at,
          deliver: () => this.dispatchEvent(new MessageEvent("message", { data })),
        });
        setTimeout(() => {
          queue[0]!.deliver();
          queue.shift();
        }, at - realNow());
      });
    }
  };
}
