import type { Device } from "./saver.js";
import type { Viewing } from "./viewing.js";

/**
 * A page's stopped viewings, which wait for the answer to their last save. A `record` names one
 * student's place in one lecture.
 */
export class Departures {
  private waiting: { record: string; viewing: Viewing }[] = [];
  private readonly inUse = new WeakSet<Device>();

  get settled(): boolean {
    return this.waiting.length === 0;
  }

  add(record: string, viewing: Viewing): void {
    viewing.stop();
    this.waiting.push({ record, viewing });
  }

  /** It goes on after all. */
  recall(viewing: Viewing): void {
    this.waiting = this.waiting.filter((each) => each.viewing !== viewing);
    this.inUse.add(viewing.device);
  }

  /**
   * The store keeps a place for each device, so each player is a device of its own. One that
   * `continues` from an unsaved position goes on as the device that left it.
   */
  takeDevice(record: string, continues: boolean): Device {
    const left = continues ? this.unsaved(record)?.device : undefined;
    const device = left && !this.inUse.has(left) ? left : { lastSequence: 0 };
    this.inUse.add(device);
    return device;
  }

  releaseDevice(device: Device): void {
    this.inUse.delete(device);
  }

  tick(present: Viewing | undefined): void {
    this.waiting = this.waiting.filter(({ viewing }) => {
      // A later save of the old viewing would take the position from the new one.
      if (present?.place.shownAny && present.device === viewing.device) viewing.abandon();
      const { finished } = viewing;
      viewing.tick();
      return !finished;
    });
  }

  /** The viewing at which the student left off, if the store may not know its place yet. */
  unsaved(record: string): Viewing | undefined {
    const shown = this.waiting.filter(
      (each) => each.record === record && each.viewing.place.shownAny,
    );
    const viewing = shown.at(-1)?.viewing;
    return viewing?.saver.unsettled === undefined ? undefined : viewing;
  }
}
