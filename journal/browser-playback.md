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

## Behaving like a video

Students lacked picture in picture, and in a course page's frame the screen went to sleep, as platforms grant no wake lock. Both come with a `<video>`.
The player now waits up to 420 ms for its cushion, so Media Source's hold might no longer matter. The same experiment, three runs each, on two cores with no graphics card:

| | First picture | Second picture | Rate over the first 10 s | Processor time in 11.5 s |
|---|---|---|---|---|
| Media Source, with sound | 47–142 ms | 290–301 ms | 97.9–98.7% | 3.2–3.7 s |
| WebCodecs onto a canvas | 53–77 ms | 70–97 ms | 100.5–100.7% | 4.5–5.0 s |
| That canvas feeding a `<video>` | 78–112 ms, and one or two frames past the wanted one | 96–132 ms | 100.0–100.6% | 5.7–6.7 s |

Media Source is the cheapest, which we had not guessed, and its hold would fit in 420 ms. But it starts when frames arrive and the page cannot shorten it, while the cushion's
wait is what is left of the 500 ms. Far seeks on `weak` already take 0.7 s. We did not build it into the player, so that is reasoning and no measurement.

The canvas stays what students see, and a `<video>` under it plays its `captureStream`. That gets one picture a second, and all of them only while the browser shows it elsewhere.
It starts after the first frame. In Chromium under Xvfb, with a 3 s screen saver and a frame that is denied the wake lock:

| | Before | After |
|---|---|---|
| The screen, playing muted | Asleep | Awake |
| The screen, paused | Asleep | Asleep |
| Pictures in 6 s, floating over another tab | None | 149 |

Our first run had sound, and the old player passed too: on X11 audible sound alone holds the saver off. A hidden tab gets no refreshes, so the player's ticks paint a floating picture.
Sound in a hidden tab went on before, and still does.

## A change of quality

The first version began a new viewing, which left the decisions alone. But on a full cluster a student who chose the sound alone would have given up their stream and queued as a newcomer.
It is now a seek to the same frame that empties the buffer once it is admitted, so a refusal changes nothing.

The sound alone is stored, as a copy of the smallest rendition's Opus packets. With the thumbnails, that takes 0.5 s for 40 minutes. The description holds it
outside `renditions`, where release 0.4.0's player would have started with it as the smallest picture.

## What the new controls cost

The player's script grew from 122 kB in 0.4.0 to 156 kB, with three languages in it. It is now sent compressed, as 51 kB.
Laying out a transcript of 3,000 lines at once froze the picture for 330 to 680 ms. At 80 lines a refresh, the longest wait between two frames was 60 to 104 ms, against 55 with no change.

Sittings of a minute, each a start and two far seeks, old and new in turn (`web/bench/table.ts`). They are too few to show a small difference.

| Link, sittings | Player | Time frozen | kbit/s | Start: median, longest | Far seek: median, longest |
|---|---|---|---|---|---|
| `wifi`, 3 | Old | 0 | 879 | 0.40, 0.40 s | 0.43, 0.45 s |
| | New | 0 | 879 | 0.41, 0.44 s | 0.44, 0.45 s |
| `mobile`, 9 | Old | 0.75% | 657 | 0.43, 0.61 s | 0.44, 1.32 s |
| | New | 1.12% | 627 | 0.44, 0.68 s | 0.45, 1.17 s |
| `weak`, 3 | Old | 0 | 440 | 0.53, 0.89 s | 0.66, 0.94 s |
| | New | 0 | 419 | 0.50, 0.83 s | 0.72, 0.99 s |

Most of the gap on `mobile` came from two of the last three sittings. Those three were run again, and froze for 0.55% of the time with the old player and 0.92% with the new.
One seed gave 1,425 ms and then 400 ms with the same program, so this may be noise. But the new player was worse both times, and we have not found a cause.

A longer comparison with 0.4.0 found no such gap. Each pair of sittings of 162 s ran at the same time on the same three cores, so both met the same stalls of the machine.
One seed does not give two players the same outages, as the emulator draws those from the generator that every packet also draws from. So the first set has holds at fixed times.

| Link | Player | Frozen in each sitting, ms | Time frozen | kbit/s |
|---|---|---|---|---|
| `mobile,outage=0,hold=1000/41` | 0.4.0 | 866, 0, 637, 1,241, 468, 150 | 0.35% | 825 |
| | New | 900, 698, 764, 0, 866, 448 | 0.38% | 722 |
| `mobile` | 0.4.0 | 1,550, 493, 307, 0 | 0.37% | 790 |
| | New | 1,652, 198, 331, 0 | 0.34% | 819 |

The new player froze 15 ms more in a sitting, with a standard error of 160 ms. The earlier gap would have been 600 ms. Median starts and seeks were 0.43 to 0.46 s with both.
