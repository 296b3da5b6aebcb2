import { nominalPeriod, NORMAL_SPEED } from "../core/protocol.js";
import { makeStereo, SAMPLE_RATE, type Stereo } from "./stretcher.js";

/** Decodes a run of Opus packets. Their samples come out in order, at once or later. */
export interface SoundDecoder {
  readonly working: boolean;
  decode(frame: number, packet: Uint8Array): void;
  close(): void;
}

export type MakeDecoder = (output: (samples: Stereo) => void) => SoundDecoder;

const CONFIG = { codec: "opus", sampleRate: SAMPLE_RATE, numberOfChannels: 2 };

const makeBrowsersOwn: MakeDecoder = (output) => {
  const decoder = new AudioDecoder({
    output: (data) => {
      const samples = makeStereo(data.numberOfFrames);
      samples.forEach((plane, planeIndex) =>
        data.copyTo(plane, { planeIndex, format: "f32-planar" }),
      );
      data.close();
      output(samples);
    },
    error: console.error,
  });
  decoder.configure(CONFIG);
  return {
    get working() {
      return decoder.state === "configured";
    },
    decode(frame, data) {
      const timestamp = frame * nominalPeriod(NORMAL_SPEED) * 1000;
      decoder.decode(new EncodedAudioChunk({ type: "key", timestamp, data }));
    },
    close() {
      if (this.working) decoder.close();
    },
  };
};

/** Safari before 26 and Firefox for Android have no decoder of their own, and load `library`. */
export async function findDecoder(library: URL, trustsOwn: boolean): Promise<MakeDecoder> {
  const hasOwn = trustsOwn && typeof AudioDecoder !== "undefined";
  if (hasOwn && (await AudioDecoder.isConfigSupported(CONFIG)).supported) return makeBrowsersOwn;
  const { OpusDecoder } = (await import(library.href)) as typeof import("../opus.js");
  const decoder = new OpusDecoder({ channels: 2, preSkip: 0 });
  await decoder.ready;
  // Every run shares it. What the last one left behind is gone within the new one's pre-roll.
  return (output) => ({
    working: true,
    decode: (_frame, packet) => output(decoder.decodeFrame(packet).channelData as Stereo),
    close() {},
  });
}
