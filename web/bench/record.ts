/** What one viewer did and saw. Times are in milliseconds, on the viewer's clock. */
export interface Recording {
  actions: { kind: "start" | "seek" | "fault"; at: number; frame: number }[];
  pictures: { at: number; frame: number; kbit_s: number; shared?: boolean; steered?: boolean }[];
  endedAt: number;
  connections: number;
}

export interface Summary {
  playedMs: number;
  frozenMs: number;
  /** The length of each freeze, and how long after an action it began. */
  freezes: [number, number][];
  kbitMs: number;
  steeredMs: number;
  sharedMs: number;
  /** Null for one that never finished. */
  starts: (number | null)[];
  seeks: (number | null)[];
  /** The longest time between two pictures in the 10 s after each fault. */
  faults: number[];
  /** Pictures that were not the next frame. Judged for Convoy alone: a browser's video drops some. */
  skips: number;
  connections: number;
}

const FREEZE_MS = 150;
// hls.js is not asked to hit the very frame.
const NEAR_FRAMES = 25;

export function summarise(recording: Recording, exact: boolean): Summary {
  const { actions, pictures, endedAt, connections } = recording;
  const summary: Summary = {
    ...{ playedMs: 0, frozenMs: 0, kbitMs: 0, steeredMs: 0, sharedMs: 0, skips: 0, connections },
    ...{ freezes: [], starts: [], seeks: [], faults: [] },
  };
  const jumps = actions.filter(({ kind }) => kind !== "fault");
  const gaps: [number, number][] = [];
  jumps.forEach(({ kind, at, frame }, index) => {
    const until = jumps[index + 1]?.at ?? endedAt;
    const since = pictures.filter((picture) => picture.at >= at && picture.at < until);
    const first = since.findIndex((picture) => Math.abs(picture.frame - frame) <= NEAR_FRAMES);
    const run = first < 0 ? [] : since.slice(first);
    (kind === "start" ? summary.starts : summary.seeks).push(run[0] ? run[0].at - at : null);
    run.forEach((picture, place) => {
      const gap = (run[place + 1]?.at ?? until) - picture.at;
      gaps.push([picture.at, gap]);
      summary.playedMs += gap;
      summary.kbitMs += picture.kbit_s * gap;
      if (picture.steered) summary.steeredMs += gap;
      if (picture.shared) summary.sharedMs += gap;
      if (exact && picture.frame !== (run[place - 1]?.frame ?? frame - 1) + 1) summary.skips++;
      if (gap <= FREEZE_MS) return;
      summary.frozenMs += gap;
      summary.freezes.push([Math.round(gap), Math.round(picture.at - at)]);
    });
  });
  for (const { at } of actions.filter(({ kind }) => kind === "fault")) {
    const after = gaps.filter(([since, gap]) => since + gap > at && since < at + 10_000);
    summary.faults.push(Math.max(...after.map(([, gap]) => gap)));
  }
  return summary;
}
