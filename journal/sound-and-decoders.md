# Heard and seen in every browser

Independent testers (models) found that WebKitGTK plays the picture in silence, with no message, and that a paused seek shows nothing behind a decoder that holds a picture back. Both worked in Chromium and Firefox, the only browsers that the tests had.

## The audio clock

The sound's place was tied to `getOutputTimestamp`. Safari before 2024 divides its `contextTime` by the sample rate. The audio thread then looked for samples far from those that it held, and played zeros.

| Option | Why not, or why |
|---|---|
| Use it where it looks plausible, and `currentTime` elsewhere | Two mechanisms and a threshold, and the second would run only in the browser that is tested least |
| `currentTime` as it is read | It moves in steps of the device's buffer, and the stretcher cuts the sound at any error above 16 ms |
| **The freshest reading of `currentTime` in 500 ms, less the stated latency** | One mechanism. In a unit test it errs by under 16 ms with steps of up to 85 ms |

A browser that states no `outputLatency` plays late by that much, which matters only with wireless speakers.

Firefox on Linux is not asked for it. With PulseAudio, 3 of 18 tours of the pages froze Firefox 153 for good, and none of 29 once the question was left out.
A debugger showed the sound's callback waiting for the page's process while it held PulseAudio's lock, and a request from that process waiting for the lock.
A page of nothing but oscillators froze too, at its second reading, though not in 160 readings with less load or other timing. The null sink's latency there is 30 to 50 ms.
The first guess was that Tab had left the page. That happened too, from two faults of the transcript's panel, but mending them left the freeze.

The test records what WebKitGTK 2.50 sends to a PulseAudio null sink, so it trusts nothing in the page. It heard the tone 0% of the time in 0.4.0, and 100% now.

## Silence is told

Causes of silence cannot be listed: no device, a context that never starts, a decoder that fails or keeps everything. So the audio thread reports whether the place that it plays lies in the samples that it holds. After 2 s of play without that, the student is told, and the browser's decoder gives way to libopus. The lecture plays on, as a student with no speakers may want the captions. A quiet recording counts as heard.

## Pictures that are held back

WebCodecs lets a decoder keep pictures until it gets more or is flushed. That stopped a paused seek and a lecture's last frames, and a decoder that keeps over 8 would never have shown anything.

Flushing whenever the input runs out was ruled out: a flushed decoder needs a key frame, and a live stream runs out every 40 ms. So only a decoder that has been idle for 100 ms without giving the wanted picture is urged. It first gets more frames, up to 32 ahead, and is flushed if there are none. If the picture does not come even then, that counts as an error, and three of those are told.

The cushion does not grow for such a decoder. One that keeps more pictures than the player has in hand, about 3 on a clean link, trails the sound by the rest.
