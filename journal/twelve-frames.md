# Twelve frames a message, and streams that cruise

Messages are for each second that a viewer receives, unless a real run is named. They are [counted](../experiments/counted_messages/README.md) in `convoy sim` on release night, from 900 to 2,100 s,
with one seed, on which the rules were also tuned. Each pair of rows differs in one thing, but later pairs build on earlier ones.

## The problem

A viewer got 5.7 messages a second on release night, and a message costs the same whatever it holds. A lone viewer's stream ran 1% fast, or at nominal with heavy video, so an outage froze the screen almost at once.

## The design

- A stream with no merge in sight *cruises* at +2.6%, whatever its video. That pays for 12 frames a message with 40 ms to spare.
- `Cadence` cuts a window's 262 frames into the same 22 messages everywhere. With multiples of the batch, only 9 and 13 had suited a chaser.
- A message that the stream's brake would split waits up to 90 ms. The limit comes from the messages that were really sent, so the covered delay stays. A fixed wait had left 247 ms.
- The brake notes the edge's own lateness beyond 10 ms, up to the same 90 ms. Its gain was not measured by itself.
- One rule gives the lead: a constant × ease × √(viewers × gap). It replaced three thresholds for chasers and two for slow streams.

## What each part gains

| Change | Messages | Streams, cluster |
|---|---|---|
| The old rules, not counting splits | 3.54 | 38.89% |
| The new rules, not counting splits | 2.50 | 38.64% |
| A piece that was split off leaves when it is due → as soon as the brake allows (13 frames) | 3.05 → 2.80 | The same |
| A chaser with long messages runs 4.5% → 4.3% fast (13 frames) | 2.80 → 2.66 | 38.57 → 38.70% |
| 4.3% → 4.1% | 2.66 → 2.62 | 38.70 → 38.82% |
| No wait and no early piece → **90 ms** → 160 ms (12 frames) | 3.00 → **2.79** → 2.70 | The same |

In the rush (300 to 900 s) the count is 3.36. A real cluster on a tenth of the rush's first three minutes gave 5.2 messages for each second *played*, where the simulator gives 4.6 without splits.
That run kept every promise, with first frames in 18 ms at p99.9. Over the whole night the simulator gives 2.8 in that measure, and gave 3.9. So we expect a real night to come to a little over 3. It has not been run.

| Seed 101 | Old | New |
|---|---|---|
| Streams, cluster: settled, rush | 37.9%, 53.6% | 37.7%, 53.0% |
| Streams, new lecture | 3.31% | 3.44% |
| Last hop that is never watched | 8.0% | 8.3% |
| Worst minute in √P at 20,000 viewers: `brief`, `study`, with buffers | 16.2, 26.9, 7.2 | 16.3, 26.9, 7.2 |
| The same at 200,000, with the default seed. The bounds are 17, 29.5 and 8 | 16.9, 28.7, 7.2 | 16.8, 28.8, 7.6 |

Streams are counted in seconds, and a cruiser's second has 1.6% more bytes than at +1%. So stream servers send about 1% more (estimated). Cruising was not measured apart from the longer messages.

## What lost

**Thirteen frames.** The brake repeats part of a delay a window later, where the next delay may hit it. Two delays of 250 ms then leave room for a lead of 455 ms, and thirteen frames have 480. They would save 5% of a cruiser's messages.
Even with twelve, a lag of 210 ms and a new delay run two messages together, and 24 frames fit no window. So a lag of over 175 ms now shortens a stream's messages for a window, unless the edge's own stall explains it.

**A wait of 160 ms** showed as a freeze on screens with no buffer. Multicast listeners took any wait for a loss, and a wait undid the spacing of key frames, so those streams choose none.
Our first way to forbid it also dropped the waits that the brake was repeating, which overfilled windows at every handover.

**Longer leads for slow streams** gave 2.26 messages for one point of streams, but `study` with buffers then needed 8.2 √P. **No `ease`** took `brief` from 16.2 to 16.7 √P at 20,000 viewers.
With `ease` alone, 200,000 still needed 17.5, so a crowd counts as 16 viewers at most near the bound.

**The window's pattern for short messages** moved key frames into the middle of messages, and broke the rate of classes on slides. Short messages keep their multiples wherever the drift allows.

**A wrong guess.** We blamed merges for the splits on crowded streams, and tried three rules that match a chaser's lead to its target's. They gained 0.1 at most. The splits had simply never healed.

## Poor links, and long batches of heavy video

Real players on the emulator: 600 viewers of `study` for 140 s, half of them alone, about 18.5 viewer-hours. One run each, on two cores of a busy machine. Rate violations at the socket + on the screen:

| Network, frame bytes | Old | New | New, with 12 frames of any video |
|---|---|---|---|
| `wifi`, 128 | 4 + 0 | 0 + 0 | |
| `mobile`, 128 | 690 + 233 | 661 + 172 | |
| `wifi`, 5,000 | 27 + 1 | 18 + 0 | 26 + 4 |
| `mobile`, 5,000 | 2,400 + 319 | 2,143 + 264 | 2,621 + 324 |
| `weak`, 5,000, for each viewer-hour | Not run | 815 | 840 |

Long batches of heavy video broke the rate more often, and saved 4% of the messages or less there, as most of these streams are rough or steered. So heavy video keeps five frames. `weak` cannot carry that video at all, and says nothing.

## Long messages behind shared delays

[Delays shorten messages](bugs/delays-make-more-packets.md), even where they come from a queue that has too many packets. Before building a detector of shared delays, we measured the most that one could gain:
[an edge that takes no path for rough](../experiments/long_messages_on_rough_paths/README.md). It lost, so the product is unchanged.

400 real players of `study` with no buffer, half of them alone, for 135 s (80 s with `hold`). Each pair ran side by side on two cores, with `132c2ec9`'s rules. Violations are the socket's + the screen's.

| Network, seed | Packets, thousands: product → no path is rough | Messages a second | Rate violations |
|---|---|---|---|
| `rtt=10,hold=100/1`, 2 | 533 → 495 | 8.3 → 6.4 | 0 → 0 |
| Replayed stalls, 2 | 865 → 837 | 8.3 → 7.9 | 349 + 111 → 397 + 121 |
| Replayed stalls, 3 | 958 → 891 | 9.3 → 8.0 | 286 + 108 → 476 + 146 |
| Replayed stalls, 4 | 1,028 → 946 | 9.9 → 8.1 | 348 + 129 → 468 + 153 |

By the budget, a cruising stream has room for a stall of about 580 ms with five frames a message, and 310 ms with twelve. The replayed stalls' median, 396 ms, lies between them.
Replayed stalls do not shrink when packets do, so this shows the price alone. Whether so few packets less would prevent as many stalls is not known.

**Eight frames on a rough path** sent more packets on `wifi` (817,000 against 781,000, with 0 violations against 2), and 2% fewer behind stalls, with 347 + 102 violations. That is one run each, and about as much as runs of one program differ.

We first ran four clusters of 500 viewers at once, which filled both cores, and the emulator itself held packets for up to 333 ms. Behind stalls the order was the same: 531 violations for the product, 764 with no rough path, 567 with eight frames.
On `wifi` they were 174 for the product, 47 with eight frames, 146 with no limit but the budget's, and 59 for the product before `132c2ec9`. We took those for noise, and ran pairs from then on.
