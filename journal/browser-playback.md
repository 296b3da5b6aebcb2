# The web player owns its clock

## The problem

A Convoy stream arrives at the rate at which it is watched, never in a burst, and at up to 4% off
nominal. The screen must stay within 5% over any 10 s, which leaves 100 ms for everything else. A
browser's `<video>` is built for the opposite: fill a buffer quickly, then play.

## Options

`experiments/media-source/compare.ts` feeds one 720p clip to each, as a stream arrives: a lead-in of 12
frames at once, then a frame every 40 ms. Three runs each, in headless Chromium 156 on 12 cores of a
shared AMD EPYC machine.

| | First picture | Second picture | Rate over the first 10 s |
|---|---|---|---|
| Media Source Extensions | 25–69 ms | 286–292 ms | 97.4–98.2% |
| The same with an endless duration, for low delay | 29–37 ms | 287–302 ms | 97.6–97.7% |
| WebCodecs onto a canvas (picture only) | 24–31 ms | 44–45 ms | 100.2–100.3% |

We wanted MSE: it brings pitch-keeping, lip sync, picture-in-picture and old browsers for nothing. But
it shows the first frame and then stands still for a quarter of a second while it gathers sound. That is
2.4% of the first window, so a stream steered 4% slow would break the promise. We had guessed that the
low-delay mode would remove the wait. It changed nothing. Covering the still frame would fix the rate
and spend 290 of the 500 ms, on a wait that the page cannot tune.

Our first run of the experiment showed MSE at 102% with 11 frames skipped. It had counted the key frame
that flashes up before the seek, which was unfair.

## The choice

WebCodecs, with one playhead in plain code that picture and sound both follow. The same playhead runs
synthetic lectures, and runs in virtual time in the tests. It never goes faster than nominal: what a
fast stream brings early is banked.

The price is our own time-stretcher, about 90 lines in an audio worklet, and a need for HTTPS. It
copies the sound untouched until that is 16 ms off the playhead, then splices by waveform similarity.
In the browser tests a 440 Hz tone comes out at 439.5 Hz (the nearest bin) at 0.75, 2 and under
steering. The sound was between 2 and 34 ms ahead of the paint event, over two runs. Nobody has
listened to it: the checks are pitch, clicks and timing.

Hidden tabs needed no worker. Socket events and the audio thread also tick the player. In a hidden tab
of Chromium a silent lecture got 4 timer calls in two minutes, and after 386 s it was 0.4 s behind the
wall clock, on its first stream, and still saving.

## What the tests missed at first

The fake edge sent the lead-in together with `admitted`, and 41 tests passed. The real edge sends it
with the first frame. Made to do the same, the fake showed that an edge dying between the two left the
player without a key frame, because a `recover` that names a stream brings no lead-in. A `rewound` to before the buffer could
do the same. The player now asks afresh whenever the screen's key frame is missing.
