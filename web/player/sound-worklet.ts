// Runs on the browser's audio thread, so a busy page does not make the sound stutter.

import { HOP, makeStereo, SAMPLE_RATE, type Stereo, Stretcher } from "./media/stretcher.js";

/** At `time` on the audio clock, sample `place` of the lecture is due. */
export interface Timeline {
  time: number;
  place: number;
  rate: number;
}

export type SoundMessage =
  | { type: "samples"; start: number; samples: Stereo }
  | { type: "timeline"; timeline?: Timeline }
  | { type: "ticks"; wanted: boolean }
  | { type: "close" };

export interface Tick {
  /** The lecture's samples have gone to the speakers since the last one, however quiet they were. */
  heard: boolean;
}

declare const currentTime: number;
declare function registerProcessor(name: string, processor: new () => unknown): void;
declare class AudioWorkletProcessor {
  readonly port: MessagePort;
}

const HOPS_PER_TICK = 10;

class SoundProcessor extends AudioWorkletProcessor {
  private readonly stretcher = new Stretcher();
  private readonly hop = makeStereo(HOP);
  private timeline?: Timeline;
  private used = HOP;
  private hops = 0;
  private ticks = false;
  private heard = false;
  private closed = false;

  constructor() {
    super();
    this.port.onmessage = ({ data }: MessageEvent<SoundMessage>) => {
      if (data.type === "samples") this.stretcher.add(data.start, data.samples);
      else if (data.type === "timeline") this.timeline = data.timeline;
      else if (data.type === "ticks") this.ticks = data.wanted;
      else this.closed = true;
    };
  }

  process(_inputs: unknown, [[left, right]]: [Stereo]): boolean {
    if (this.closed) return false;
    for (let index = 0; index < left.length; index++, this.used++) {
      if (this.used === HOP) this.renderHop(currentTime + index / SAMPLE_RATE);
      left[index] = this.hop[0][this.used]!;
      right[index] = this.hop[1][this.used]!;
    }
    return true;
  }

  private renderHop(now: number): void {
    const line = this.timeline;
    const place = line && line.place + (now - line.time) * line.rate * SAMPLE_RATE;
    this.stretcher.render(place, this.hop);
    this.heard ||= place !== undefined && this.stretcher.holds(place);
    this.used = 0;
    // The page's own timers are throttled while its tab is hidden. This clock is not.
    if (!this.ticks || ++this.hops % HOPS_PER_TICK !== 0) return;
    this.port.postMessage({ heard: this.heard } satisfies Tick);
    this.heard = false;
  }
}

registerProcessor("convoy-sound", SoundProcessor);
