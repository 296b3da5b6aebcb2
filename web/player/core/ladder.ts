import type { Path } from "./path.js";
import {
  bytesOf,
  type Frames,
  nominalPeriod,
  NORMAL_SPEED,
  STANDARD_RENDITION,
} from "./protocol.js";
import { SCREEN_ALLOWANCE_MS, SHOW_BY_MS } from "./timing.js";

/** One size of a lecture, as docs/lectures.md describes it. */
export interface Rendition {
  id: number;
  codec: string;
  width: number;
  height: number;
  mean_kbit_s: number;
  peak_kbit_s: number;
}

// The rest is for headers, a stream that runs fast, and catching up after a delay.
const USABLE_SHARE = 0.85;
const PROBES_KEPT = 5;
const SLOWEST_KBIT_S = 200;
// Timers and jitter hide a delay that is shorter.
const UNSEEN_DELAY_MS = 12;
// What a start or seek may spend on receiving its lead-in.
const LEAD_IN_MS = 80;
const STILL_MS = 1200;
// A key frame's share of its interval's bytes, for a camera. A slide's is more, of fewer bytes.
const KEY_FRAME_SHARE = 0.4;
// A step up sends a burst, which may lose a packet. TCP mends that within about this time.
const LOSS_MS = 400;
const LOSSES_IN_A_STEP = 5;
// A step to a rendition that takes this share of the link is sure to overflow its queue.
const OVERFLOWING_LOAD = 2 / 3;
// A link with less jitter is unlikely to be one that loses packets.
const LOSSY_JITTER_MS = 6;
// Enough for the stream to be hurried too, so that a step up can come with the second key frame.
const HEADROOM_MS = 2 * SCREEN_ALLOWANCE_MS;
const FIRST_BAN_MS = 10_000;
// After this much good service a failure is a first one again.
const PARDON_MS = 30_000;
const LONGEST_BAN_MS = 640_000;
// One stall may be an outage or an edge's failure, which a smaller rendition would not have cured.
const SECOND_STALL_MS = 15_000;
// Nor any stall, on a link that usually carries a rendition's peak this many times over.
const AMPLE = 4;

/**
 * Chooses the rendition. A stream comes no faster than it plays, so the link's speed shows only in
 * its key frames: each is a probe, and arrives late by the time that its extra bytes take.
 */
export class Ladder {
  /** In the screen's pixels. Nothing is gained by a rendition above the first that fills it. */
  shownWidth = Infinity;
  private probes: { kbit_s: number; delay: number }[] = [];
  private probed = false;
  /** The size of a message with no key frame, for each frame in it. */
  private plainFrameBytes = 0;
  /** The mean delay of messages that no key frame has held up. A busy page's few long ones count little. */
  private jitter = 0;
  /** The latest key frame, and its bytes and those since, for each kbit/s of a rendition. */
  private interval = { frame: -Infinity, key: 0, rest: 0 };
  private last = { rung: 0, next: -1, at: 0 };
  private ban = { from: Infinity, until: -Infinity, length: 0 };
  private stalledAt = -Infinity;
  private stalledTwice = false;

  /** `rungs` go by rising bit rate: the one that the student chose, or else all, which may be none. */
  constructor(
    public rungs: Rendition[],
    private readonly keyInterval: number,
    private readonly path: Path,
    /** In kbit/s, what the link has shown before any frame came. */
    private readonly downloadRate = (): number => 0,
  ) {}

  /** For a start or a seek, whose first picture must not wait long for its lead-in. */
  forJump(now: number, frame: number | undefined, speed: number): number {
    const sure = this.sureCapacity;
    const quick = (rung: Rendition): boolean => this.leadInBits(rung, frame) / sure <= LEAD_IN_MS;
    return this.idOf(this.highest(now, (rung) => this.fits(rung, speed) && quick(rung)));
  }

  /**
   * Whether a play or a change of speed can go on in the rendition that is on the screen, whose key
   * frame has this size. A new run starts with little cushion, which the next one must not overdraw.
   */
  sustains(now: number, rendition: number, speed: number, keyBytes: number): boolean {
    const index = this.rungs.findIndex(({ id }) => id === rendition);
    if (index <= 0) return true;
    const unseen = (this.probes.at(-1)?.delay ?? Infinity) < 2 * UNSEEN_DELAY_MS;
    const inTime = (8 * keyBytes) / this.capacity <= SHOW_BY_MS + SCREEN_ALLOWANCE_MS;
    return index <= this.highest(now, (rung) => (unseen || this.fits(rung, speed)) && inTime);
  }

  /** The sharpest that the screen can use, whatever the link. */
  get filling(): number {
    return this.idOf(this.sharpest);
  }

  /** For a rendition whose frames block the link. False if there is no smaller one. */
  giveUp(now: number, rendition: number): boolean {
    const index = this.rungs.findIndex(({ id }) => id === rendition);
    if (index > 0) this.retreat(now, index);
    return index > 0;
  }

  /** It has lately proved too much for the link. */
  isBanned(now: number, rendition: number): boolean {
    const index = this.rungs.findIndex(({ id }) => id === rendition);
    return now < this.ban.until && index >= this.ban.from;
  }

  /** 0 for no picture at all. */
  widthOf(rendition: number | undefined): number {
    if (rendition === undefined) return 0;
    return this.rungs.find(({ id }) => id === rendition)?.width ?? Infinity;
  }

  /** A paused picture comes as fast as the link can carry it, and so is a probe too. */
  noteBurst(bytes: number, delay: number): void {
    const kbit_s = (8 * bytes) / (delay + UNSEEN_DELAY_MS);
    this.probed = true;
    this.probes = [...this.probes, { kbit_s, delay }].slice(-PROBES_KEPT);
  }

  /** For a paused viewer, who has more time, and wants to read the slide. */
  forStill(now: number, frame: number | undefined): number {
    const capacity = this.capacity || Infinity;
    return this.idOf(
      this.highest(now, (rung) => this.leadInBits(rung, frame) / capacity <= STILL_MS),
    );
  }

  /** How long the link may need for one key frame. */
  keyFrameTime(rendition: number): number {
    const rung = this.rungs.find(({ id }) => id === rendition);
    // Half, as a link may let a short burst through faster than it can keep up.
    const known = this.probed ? this.sureCapacity : this.downloadRate() / 2;
    return rung ? this.leadInBits(rung, 0) / Math.max(known, SLOWEST_KBIT_S) : 0;
  }

  /** Each run starts with a small cushion, so its first stall says nothing about the rendition. */
  noteRun(): void {
    this.stalledAt = -Infinity;
  }

  noteStall(now: number): void {
    this.stalledTwice ||= now < this.stalledAt + SECOND_STALL_MS;
    this.stalledAt = now;
  }

  /**
   * The rendition to change to, if any, now that the path has noted these frames. `lead` is the
   * time until the screen needs the first of them.
   */
  afterFrames(now: number, frames: Frames, speed: number, lead: number): number | undefined {
    const present = this.rungs.findIndex(({ id }) => id === frames.rendition);
    const keyBytes = this.probe(frames);
    this.probeStep(now, frames, present);
    // A lossy link often falls behind and catches up, which is what the cushion is for.
    const overfull = this.path.fallingBehind || this.isTooMuch(this.rungs[present], speed);
    const struggling =
      (overfull && lead < this.path.delay) ||
      (this.stalledTwice && !this.isAmple(this.rungs[present], speed));
    this.stalledTwice = false;
    if (present > 0 && struggling) return this.retreat(now, present);
    const fitting = this.highest(now, (rung) => this.fits(rung, speed));
    const hoped = this.probes.length > 0 ? fitting : this.sharpest;
    this.path.headroom = hoped > present && present >= 0 ? HEADROOM_MS : 0;
    if (present < 0 || !this.noteSizes(frames, keyBytes, this.rungs[present]!)) return undefined;
    const keyDelay = ({ mean_kbit_s }: Rendition): number =>
      (8 * this.interval.key * mean_kbit_s) / this.capacity;
    // The cushion must be ready for the larger key frames before they come.
    if (fitting > present) this.path.expectDelay(keyDelay(this.rungs[present + 1]!));
    // Delays that the key frames do not explain are losses, which keep TCP's window small.
    const lossy = Math.max(this.path.usualDelay - keyDelay(this.rungs[present]!), 0);
    const spare = ({ mean_kbit_s }: Rendition): number => {
      const load = Math.min(mean_kbit_s / this.capacity, 1);
      const forLosses = Math.min(this.path.cushion, LOSS_MS + LOSSES_IN_A_STEP * load * lossy);
      // A steady link loses packets too, if it is so slow that the step's burst overflows its queue.
      return (
        lead - forLosses * Math.min(this.jitter / LOSSY_JITTER_MS + load / OVERFLOWING_LOAD, 1) ** 2
      );
    };
    // Key frames that are too small to be delayed prove nothing, and only a try will tell.
    const unseen = keyBytes > 0 && this.probes.some(({ delay }) => delay < 2 * UNSEEN_DELAY_MS);
    const better = this.highest(now, (rung, index) =>
      index <= fitting
        ? keyDelay(rung) <= spare(rung)
        : unseen && index === present + 1 && spare(rung) >= 0,
    );
    return better > present ? this.idOf(better) : undefined;
  }

  /** In kbit/s. Jitter only adds to a delay, so the best probe is the truest. */
  private get capacity(): number {
    return Math.max(0, ...this.probes.map(({ kbit_s }) => kbit_s));
  }

  /** For what must come at once. Every packet more is a chance of a loss. */
  private get sureCapacity(): number {
    return Math.min(this.capacity, ...this.probes.map(({ kbit_s }) => kbit_s));
  }

  private get sharpest(): number {
    const filling = this.rungs.findIndex(({ width }) => width >= this.shownWidth);
    return filling < 0 ? this.rungs.length - 1 : filling;
  }

  private idOf(index: number): number {
    return this.rungs[index]?.id ?? STANDARD_RENDITION;
  }

  private leadInBits({ mean_kbit_s }: Rendition, frame: number | undefined): number {
    const { keyInterval } = this;
    const passed = frame === undefined ? 1 : (frame % keyInterval) / keyInterval;
    const share = KEY_FRAME_SHARE + (1 - KEY_FRAME_SHARE) * passed;
    return mean_kbit_s * share * keyInterval * nominalPeriod(NORMAL_SPEED);
  }

  private fits({ peak_kbit_s }: Rendition, speed: number): boolean {
    return (peak_kbit_s * speed) / NORMAL_SPEED <= USABLE_SHARE * this.capacity;
  }

  /** By each of the last two probes, so that one outage is not enough. */
  private isTooMuch(rung: Rendition | undefined, speed: number): boolean {
    const needed = ((rung?.mean_kbit_s ?? 0) * speed) / NORMAL_SPEED;
    return this.probes.slice(-2).filter(({ kbit_s }) => kbit_s < needed).length === 2;
  }

  /** By the middle probe, as a stall spoils any that it meets. */
  private isAmple(rung: Rendition | undefined, speed: number): boolean {
    const rates = this.probes.map(({ kbit_s }) => kbit_s).sort((one, other) => one - other);
    const usual = rates[Math.floor(rates.length / 2)] ?? 0;
    return usual >= (AMPLE * (rung?.peak_kbit_s ?? Infinity) * speed) / NORMAL_SPEED;
  }

  private highest(now: number, passes: (rung: Rendition, index: number) => boolean): number {
    let index = Math.min(this.sharpest, now < this.ban.until ? this.ban.from - 1 : Infinity);
    while (index > 0 && !passes(this.rungs[index]!, index)) index--;
    return index;
  }

  /** The smallest rendition empties the link's queue soonest. Probes lead up again from there. */
  private retreat(now: number, failed: number): number {
    if (now >= this.ban.until || failed < this.ban.from) {
      const again = now < this.ban.until + PARDON_MS;
      const length = again ? Math.min(2 * this.ban.length, LONGEST_BAN_MS) : FIRST_BAN_MS;
      this.ban = { from: failed, until: now + length, length };
    }
    this.probes = [];
    return this.idOf(0);
  }

  /**
   * Whether a step would send little twice, and well before the next key frame. With a camera that
   * is only just after one. A slide may wait for its cushion, or take a second step.
   */
  private noteSizes(frames: Frames, keyBytes: number, { mean_kbit_s }: Rendition): boolean {
    if (keyBytes > 0) {
      this.interval = { frame: frames.first, key: keyBytes / mean_kbit_s, rest: 0 };
      return true;
    }
    const { interval } = this;
    interval.rest += bytesOf(frames) / mean_kbit_s;
    const passed = frames.first - interval.frame;
    return passed > 0 && passed < this.keyInterval / 2 && interval.rest < interval.key / 8;
  }

  /** A step up brings the larger key frame at once. The gap that it leaves shows the least that the link can do. */
  private probeStep(now: number, { first, payloads }: Frames, present: number): void {
    const { rung, next, at } = this.last;
    this.last = { rung: present, next: first + payloads.length, at: now };
    if (present <= rung || first !== next) return;
    const bytes = this.interval.key * this.rungs[present]!.mean_kbit_s;
    if ((8 * bytes) / (now - at + UNSEEN_DELAY_MS) > this.capacity) this.noteBurst(bytes, now - at);
  }

  /** The size of the key frame among these, or 0. */
  private probe(frames: Frames): number {
    const { first, payloads } = frames;
    const key = payloads[(this.keyInterval - (first % this.keyInterval)) % this.keyInterval];
    if (!key) {
      this.plainFrameBytes = bytesOf(frames) / payloads.length;
      if (first % this.keyInterval >= this.keyInterval / 2)
        this.jitter += (Math.min(this.path.delay, 2 * LOSSY_JITTER_MS) - this.jitter) / 8;
      return 0;
    }
    const { delay, calibrated } = this.path;
    if (calibrated) this.noteBurst(Math.max(key.length - this.plainFrameBytes, 0), delay);
    return key.length;
  }
}
