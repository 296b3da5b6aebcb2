// One viewing and its screen, in virtual time.

import assert from "node:assert/strict";
import { DEFAULT_LIMITS, type FrameBuffer } from "../../player/core/frame-buffer.js";
import { Routes } from "../../player/core/routes.js";
import { type Trouble, Viewing } from "../../player/core/viewing.js";
import { Painter } from "../../player/media/painter.js";
import { type Connection, LECTURE, Network, ONE_WAY_MS, routeTo, STEP_MS } from "./network.js";

export class Rig extends Network {
  readonly viewing: Viewing;
  readonly routes: Routes;
  readonly painted: { frame: number; at: number }[] = [];
  readonly troubles: Trouble[] = [];
  /** The frames of a sharper picture, fetched in a pause. */
  still?: FrameBuffer;
  /** How long a picture takes to decode. */
  decodeTime = 0;
  /** As a page's listener to the `frame` event. */
  onPainted?: (frame: number) => void;
  private readonly painter = new Painter(
    {
      prepare() {},
      close() {},
      // As a decoder would, it needs everything since the key frame.
      paint: (buffer, frame) => {
        if (this.time < (this.painted.at(-1)?.at ?? 0) + this.decodeTime) return false;
        const payload = buffer.at(frame);
        if (!payload || !buffer.at(buffer.keyBefore(frame))) return false;
        assert.equal(new DataView(payload.buffer, payload.byteOffset).getUint32(0, true), frame);
        return true;
      },
    },
    (frame) => {
      this.painted.push({ frame, at: this.time });
      this.onPainted?.(frame);
    },
  );

  constructor(
    frame: number | undefined,
    { limits = DEFAULT_LIMITS, edges = ["a", "b"], seed = 1 } = {},
  ) {
    super(seed);
    this.routes = new Routes(this, routeTo(...edges), ONE_WAY_MS);
    this.viewing = new Viewing(this, this.routes, {
      lecture: LECTURE,
      frame,
      near: 0,
      speed: 100,
      limits,
      still: () => this.still,
      device: { lastSequence: 0 },
      onTrouble: (trouble) => this.troubles.push(trouble),
    });
  }

  /** `tickEvery` is how often the page gets a timer. Socket events always tick. */
  run(duration: number, { tickEvery = STEP_MS, visible = true } = {}): void {
    for (const end = this.time + duration; this.time < end; this.time += STEP_MS) {
      this.step(() => this.viewing.tick());
      if (this.time % tickEvery === 0) this.viewing.tick();
      if (visible) this.painter.refresh(this.viewing);
    }
  }

  /** Time passes with nothing run, as in a page that is frozen. */
  freeze(duration: number): void {
    this.time += duration;
  }

  /** The frames painted so far, as [first, last] for each unbroken run. */
  runs(): [number, number][] {
    const runs: [number, number][] = [];
    for (const { frame } of this.painted) {
      const run = runs.at(-1);
      if (run?.[1] === frame - 1) run[1] = frame;
      else runs.push([frame, frame]);
    }
    return runs;
  }

  starts(): number[] {
    return this.runs().map(([first]) => first);
  }

  longestGap(): number {
    return this.painted.reduce(
      (most, { at }, index) => Math.max(most, at - (this.painted[index - 1]?.at ?? at)),
      0,
    );
  }
}

/** A viewing that began at frame 1010 and has played for 8 s, and its connection. */
export function playing(options?: ConstructorParameters<typeof Rig>[1]): [Rig, Connection] {
  const rig = new Rig(1010, options);
  rig.run(8000);
  return [rig, rig.openConnections[0]!];
}

export function assertUnbroken(rig: Rig, longestGap: number): void {
  assert.deepEqual(rig.starts(), [1010]);
  assert(rig.longestGap() <= longestGap, `a gap of ${rig.longestGap()} ms`);
  assert(rig.now() - rig.painted.at(-1)!.at < 50, "it has stopped");
  assert.equal(rig.openConnections.length, 1);
}
