/** What a page needs of a `BroadcastChannel`. */
export interface Channel {
  /** It reaches no other tab. */
  readonly withinTab?: boolean;
  postMessage(data: unknown): void;
  addEventListener(type: "message", listener: (event: Pick<MessageEvent, "data">) => void): void;
}

function framesUnder(parent: Window): Window[] {
  const children = Array.from({ length: parent.length }, (_, index) => parent[index]!);
  return children.flatMap((child) => [child, ...framesUnder(child)]);
}

/**
 * To the other frames of this tab, for a frame that is denied a `BroadcastChannel`. Any of them can
 * read and write it. Absent if they cannot find this frame, as in a shadow tree.
 */
export function openFrameChannel(name: string): Channel | undefined {
  if (!framesUnder(window.top!).includes(window)) return undefined;
  return {
    withinTab: true,
    postMessage(data) {
      for (const frame of framesUnder(window.top!))
        if (frame !== window) frame.postMessage({ [name]: data }, "*");
    },
    addEventListener(type, listener) {
      window.addEventListener(type, (event: MessageEvent<Record<string, unknown> | null>) => {
        const data = event.data?.[name];
        if (data) listener({ data });
      });
    },
  };
}
