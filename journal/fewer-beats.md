# Fewer beats

**Messages that are not frames fell from 0.98 to 0.61 for each viewer-second. Most of the rest are saves and their answers, which promise 4 needs.**

## Problem

A message costs 9 to 10 µs at its two ends, whatever it holds. As messages of frames grow longer, the others are a growing share, and a beat every 400 ms would fall between any two of 520 ms.

## The counts

Throwaway counters in three edges, over the last minute of 170 s of a fifteenth of release night: 5,300 viewers, of whom 9% waited for a stream with patience, two thirds of those paused.
One run each, with frames in messages of 360 ms at most. Counts are for each admitted viewer and second. The table leaves out the rarest.

| Message | Before | After | By |
|---|---|---|---|
| Beats to viewers who wait for a stream | 0.279 | 0.078 | One every 1.2 s |
| Answers to saves, and passes | 0.212 | 0.213 | 0.20 already shared a write with frames |
| Other news | 0.038 | 0.032 | Half leaves in the same turn as another message |
| Players' beats, while frames come | 0.176 | 0.016 | After 6 s of silence, not 5 |
| Players' beats, while they wait | 0.016 | 0.010 | The same |
| Standbys' beats | 0.049 | 0.049 | |
| Saves | 0.180 | 0.179 | |
| Requests, halts and reports | 0.016 | 0.015 | |

A player's beat fell due in the same instant as its save, and went first. The two shared a write, so ending that spares a JSON message at each end, and no packet.
**Writes that carry no frames fell from about 0.58 to 0.37.** In a settled night 19% of the viewers get no frames (simulated), so the first row should gain up to twice as much there.

## Who may be silent, and for how long

A page of 0.6.0 doubts its edge after 1.1 s, so the longer silences are for a `play` with `few_beats` alone.

| Viewer | Longest silence | A frozen edge is doubted after | Before |
|---|---|---|---|
| Waits for an answer, or has under 3 s of patience left | 400 ms | 1.1 s | The same |
| Has just had frames | Their length and 200 ms, or 400 ms | Their length and 700 ms: 1.22 s for 13 | 1.06 s for nine |
| Waits with more patience | 1.2 s | 1.9 s | 1.1 s |

So longer messages take up to 160 ms from the margin of a recovery. The alternative was to doubt at 1.1 s as before, but a stall of 600 ms would then cost an edge its viewers.
A patient viewer's screen plays on, and they have no companions to gather. The remaining 1.1 s is for one save at the successor.
With messages of 360 ms, the last of 930 victims of a frozen edge went on after 1.27 s before and 1.28 s after, in one run each with TLS.

| Not built | Would save | Why not |
|---|---|---|
| Patient viewers get a beat every 4.5 s | 0.06 | Their saves would stop for over 3 s after a failure |
| Paused ones alone do | 0.04 | It needs a further field, and a resume would more often meet a frozen edge |
| A standby's beat every 40 s | 0.025 | The beat is also what shows that a standby has died |
| Each beat names the time to the next | | An answer to a save could then not stand in for a beat |

## Rounds

A round visited every viewer, ten times a second. Now one array holds the time until which each needs no beat, and every message moves that on.
A round visits those whose time is near, those with a request, a backlog or a claim to make, and a tenth of the rest. A starving stream sends nothing, so its members' times come by themselves.

The functions of the round took 1.0% of an edge's samples before, and 0.55 and 0.65% after. Those are profiles of 8 s on a busy machine, with TLS and 5,200 viewers on two edges.
I had guessed 2 to 3%. Whole edges differed by more than that from run to run, at 98 to 116 µs a viewer-second.

## One tick for routine saves: lost

`store_load` sent 14,000 saves a second from 20 clients to five replicas, for 12 s. It was changed to send one in 300 at once, as first and last saves go, and to time its reads, one for 300 saves.
All ran in turns on three cores of a busy machine.

| Routine saves leave | A replica, % of a core | A read, p99 in ms |
|---|---|---|
| **Every 250 ms, at any tick of 50 ms, as before** | 12, 13, 13 | 17, 9, 22 |
| Every 500 ms, at any tick of 100 ms | 14, 14, 13 | 17, 31, 13 |
| [Every 500 ms, all edges at one tick](../experiments/one_save_tick/README.md) | 12, 13, 17 | 50, 56, 36 |

The likely reason is that the saves which cannot wait already wake a replica and make it sync 47 times a second, against 20 ticks.
With one tick a read waits behind 7,000 writes, and many answers would come too late to ride with frames.

## What is left in the profile

| Of an edge's samples | % |
|---|---|
| Saves, with the store's client | 1.5 to 1.8 |
| The checks of each second: passes, routes and backlogs | 1.4 to 1.7 |
| Asking the kernel about paths | 1.2 to 1.8 |
| JSON, both ways | 1.1 to 1.3 |

A pass's signature fell from 1.6 to 0.3 µs in a loop, with a key that is prepared once. Texts that need no escaping no longer go through a JSON library.
Neither shows in the profile, as a viewer gets a pass only every 25 s.
