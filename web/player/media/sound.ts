import { delay } from "../api.js";
import type { FrameBuffer } from "../core/frame-buffer.js";
import type { Place } from "../core/place.js";
import { nominalPeriod, NORMAL_SPEED } from "../core/protocol.js";
import type { Viewing } from "../core/viewing.js";
import type { SoundMessage, Tick, Timeline } from "../sound-worklet.js";
import { AudioClock } from "./audio-clock.js";
import { splitPayload } from "./payload.js";
import type { MakeDecoder, SoundDecoder } from "./sound-decoders.js";
import type { Speakers } from "./speakers.js";
import { makeStereo, SAMPLES_PER_FRAME } from "./stretcher.js";

const DECODE_AHEAD_FRAMES = 40;
// An Opus decoder that starts in the middle needs 80 ms to settle.
const PRE_ROLL_FRAMES = 2;
// For decoding and the stretcher's search. The speaker's delay comes on top.
const CUSHION_MS = 120;
const MOST_SPEAKER_DELAY_MS = 400;
// With PulseAudio, reading `outputLatency` can deadlock Firefox (journal/sound-and-decoders.md).
const MAY_ASK_FOR_LATENCY = !/X11.*Firefox\//.test(globalThis.navigator?.userAgent);
// A browser that forbids sound does not say so. One that allows it starts within this time.
const LONGEST_START_MS = 600;
// Far longer than a start or a seek keeps the speakers waiting.
const LONGEST_SILENCE_MS = 2000;
// Of a longer time between two looks, the page was busy or asleep, and could not have heard.
const LONGEST_LOOK_MS = 100;

export interface SoundListener {
  onTick(): void;
  /** The system has taken the sound away, as for a phone call. */
  onSilenced(): void;
  /** Whether the lecture's sound reaches the speakers while it plays, each time that changes. */
  onHeard(heard: boolean): void;
}

/** Decodes an ingested lecture's sound, and keeps it on the playhead. */
export class Sound {
  private readonly context: AudioContext;
  private readonly gain: GainNode;
  private readonly lifetime = new AbortController();
  private readonly clock = new AudioClock();
  private node?: AudioWorkletNode;
  private makeDecoder?: MakeDecoder;
  private decoder?: SoundDecoder;
  private cut?: Place["cut"];
  private unfed = 0;
  private sounding = false;
  private ticks = false;
  private volume = 1;
  /** The student has been told of that instead. */
  private loadFailed = false;
  private lookedAt = 0;
  private silentFor = 0;

  constructor(
    private readonly speakers: Speakers,
    private readonly listener: SoundListener,
  ) {
    // Without this, an iPhone's silent switch mutes Web Audio as it does a game's.
    const { audioSession } = navigator as { audioSession?: { type: string } };
    if (audioSession) audioSession.type = "playback";
    this.context = speakers.take();
    this.gain = new GainNode(this.context);
    const onChange = (): void => {
      if (this.sounding && this.silenced) listener.onSilenced();
    };
    this.context.addEventListener("statechange", onChange, { signal: this.lifetime.signal });
  }

  /** Nothing can be heard, though the student has not chosen silence. */
  get silenced(): boolean {
    return this.volume > 0 && this.context.state !== "running";
  }

  /** No click or key stands behind this call either. */
  get mayBeBlocked(): boolean {
    return this.silenced && !navigator.userActivation?.isActive;
  }

  starts(): Promise<boolean | undefined> {
    const resumed = this.context.resume().then(
      () => true,
      () => false,
    );
    return Promise.race([resumed, delay(LONGEST_START_MS)]);
  }

  /** Rejects if the browser cannot make sound, or a script has not come. */
  async load(): Promise<void> {
    try {
      this.makeDecoder = await this.speakers.decoder();
      this.loadFailed = false;
    } catch (error) {
      this.loadFailed = true;
      throw error;
    }
    if (this.lifetime.signal.aborted) return;
    this.node = new AudioWorkletNode(this.context, "convoy-sound", {
      numberOfInputs: 0,
      outputChannelCount: [2],
    });
    this.node.port.onmessage = ({ data: { heard } }: MessageEvent<Tick>) => {
      if (heard && this.silentFor >= LONGEST_SILENCE_MS) this.listener.onHeard(true);
      if (heard) this.silentFor = 0;
      this.listener.onTick();
    };
    this.node.connect(this.gain).connect(this.context.destination);
  }

  /** Browsers allow sound only after a click or a key. */
  wake(): void {
    void this.context.resume();
  }

  setVolume(volume: number): void {
    this.volume = volume;
    // Loudness is not linear, and a step in it would click.
    this.gain.gain.setTargetAtTime(volume ** 2, this.context.currentTime, 0.01);
  }

  follow({ playhead, buffer, paused, place: { cut } }: Viewing): void {
    const now = performance.now();
    this.watchForSilence(now, playhead.moving && this.volume > 0 && !this.loadFailed);
    if (!this.node) return;
    // In an outage too, or a hidden tab would try again only once a minute.
    if (paused === this.ticks) this.tell({ type: "ticks", wanted: (this.ticks = !paused) });
    const outputLatency = (MAY_ASK_FOR_LATENCY && this.context.outputLatency) || 0;
    const speakerDelay = 1000 * (this.context.baseLatency + outputLatency);
    playhead.leastCushion = CUSHION_MS + Math.min(speakerDelay, MOST_SPEAKER_DELAY_MS);
    const time = this.clock.read(this.context.currentTime, now);
    if (!playhead.moving || time === undefined) return this.setTimeline(undefined);
    const behind = this.unfed < playhead.position - PRE_ROLL_FRAMES;
    if (cut !== this.cut || !this.sounding || behind || !this.decoder?.working) {
      this.cut = cut;
      this.restartDecoder(buffer, playhead.position);
    }
    this.decode(buffer, playhead.position + DECODE_AHEAD_FRAMES);
    this.setTimeline({
      time: time - speakerDelay / 1000,
      place: playhead.placeAt(now) * SAMPLES_PER_FRAME,
      rate: nominalPeriod(NORMAL_SPEED) / playhead.period,
    });
  }

  close(): void {
    this.lifetime.abort();
    this.decoder?.close();
    this.tell({ type: "close" });
    this.gain.disconnect();
    this.speakers.release();
  }

  /** Whatever the cause: no speakers, a clock that stands, or a decoder that fails or keeps all. */
  private watchForSilence(now: number, soundIsDue: boolean): void {
    const before = this.silentFor;
    if (soundIsDue) this.silentFor += Math.min(now - this.lookedAt, LONGEST_LOOK_MS);
    this.lookedAt = now;
    if (before >= LONGEST_SILENCE_MS || this.silentFor < LONGEST_SILENCE_MS) return;
    this.listener.onHeard(false);
    // Only if it was at work can the decoder be to blame.
    if (!this.sounding) return;
    this.speakers.distrustOwnDecoder();
    this.speakers.decoder().then((makeDecoder) => {
      this.makeDecoder = makeDecoder;
      this.cut = undefined;
    }, console.error);
  }

  private setTimeline(timeline: Timeline | undefined): void {
    if (timeline || this.sounding) this.tell({ type: "timeline", timeline });
    this.sounding = timeline !== undefined;
  }

  private tell(message: SoundMessage): void {
    this.node?.port.postMessage(message);
  }

  private restartDecoder(buffer: FrameBuffer, first: number): void {
    this.decoder?.close();
    this.unfed = first;
    while (this.unfed > first - PRE_ROLL_FRAMES && buffer.at(this.unfed - 1)) this.unfed--;
    let start = this.unfed * SAMPLES_PER_FRAME;
    this.tell({ type: "samples", start: 0, samples: makeStereo(0) });
    this.decoder = this.makeDecoder?.((samples) => {
      if (start >= first * SAMPLES_PER_FRAME) this.tell({ type: "samples", start, samples });
      start += samples[0].length;
    });
  }

  private decode(buffer: FrameBuffer, end: number): void {
    for (let payload; this.unfed < end && (payload = buffer.at(this.unfed)); this.unfed++) {
      this.decoder?.decode(this.unfed, splitPayload(payload).sound);
    }
  }
}
