import type { Device, Saver } from "./saver.js";

/** A viewing, whichever way it saves. */
export interface Saving {
  readonly device: Device;
  readonly saver: Saver;
  readonly shownAny: boolean;
  /** It has stopped, and its last save is settled or given up. */
  readonly finished: boolean;
  stop(): void;
  /** Gives up the last save too. */
  abandon(): void;
  tick(): void;
}

/**
 * A page's stopped viewings, which wait for the answer to their last save. A `record` names one
 * student's place in one lecture.
 */
export class Departures {
  private waiting: { record: string; viewing: Saving }[] = [];
  private readonly inUse = new WeakSet<Device>();

  get settled(): boolean {
    return this.waiting.length === 0;
  }

  add(record: string, viewing: Saving): void {
    viewing.stop();
    this.waiting.push({ record, viewing });
  }

  /** It goes on after all. */
  recall(viewing: Saving): void {
    this.waiting = this.waiting.filter((each) => each.viewing !== viewing);
  }

  /**
   * The store keeps a place for each device, so each player is a device of its own. One that
   * continues from an unsaved position goes on as the device that `left` it.
   */
  deviceOf(left: Saving | false | undefined): Device {
    return left && !this.inUse.has(left.device) ? left.device : { lastSequence: 0 };
  }

  /** Of one player. */
  changeDevice(old: Device | undefined, next: Device | undefined): void {
    if (old) this.inUse.delete(old);
    if (next) this.inUse.add(next);
  }

  tick(present: Saving | undefined): void {
    this.waiting = this.waiting.filter(({ viewing }) => {
      // A later save of the old viewing would take the position from the new one.
      if (present?.shownAny && present.device === viewing.device) viewing.abandon();
      const { finished } = viewing;
      viewing.tick();
      return !finished;
    });
  }

  /** The viewing at which the student left off, if the store may not know its place yet. */
  unsaved(record: string): Saving | undefined {
    const shown = this.waiting.filter((each) => each.record === record && each.viewing.shownAny);
    const viewing = shown.at(-1)?.viewing;
    return viewing?.saver.unsettled === undefined ? undefined : viewing;
  }
}
