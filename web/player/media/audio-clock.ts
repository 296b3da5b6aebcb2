// Many of the steps in which a browser renders sound, and short enough to follow a hiccup.
const MEMORY_MS = 500;

/**
 * Relates an audio context's time to the page's. `getOutputTimestamp` is meant for that, but WebKit's
 * answers are wrong. `currentTime` is right everywhere, though it moves in steps, and so is the
 * staler the later it is read. The freshest of the recent readings tells the truth.
 */
export class AudioClock {
  private readings: { at: number; lead: number }[] = [];
  private last = 0;

  /** The context's time at `now`, in seconds. Absent while it stands still. */
  read(currentTime: number, now: number): number | undefined {
    if (currentTime !== this.last) this.readings.push({ at: now, lead: currentTime - now / 1000 });
    this.last = currentTime;
    this.readings = this.readings.filter(({ at }) => at > now - MEMORY_MS);
    if (this.readings.length === 0) return undefined;
    return now / 1000 + Math.max(...this.readings.map(({ lead }) => lead));
  }
}
