# Spreading viewers without moving them

Up to 0.3.0 the director filled an edge to 80% of its measured room, and edges handed over every stream that a change of the map
displaced. The room wandered and the map followed it. On 32 virtual machines that offered 79,431 handovers to 90,000 viewers, and left
one edge with 10,662 against a mean of 2,800. A herd of 20,000 set off about 350,000. With no handovers at all the streams
were the same, but the herd queued at its one owner, and 757 starts were late.

This replaces [the forecast, the slices and the marks](bands.md). [The manual](../docs/routing.md) has the rules and today's figures.
Figures here are from `convoy sim --edges 32 --edge-capacity 10000` unless marked. Constants were chosen on seeds 1 and 2, and the tables use 11 to 13.
Their viewer-hours include paused time, so handovers a playing hour are 1.28 times as many. [Fewer moves](fewer-moves.md) later changed the marks, the strays and the phases round a herd.

## Two designs for a herd

20,000 who come within seconds need about 16 edges to stay under 1.35 shares, and each edge merges by itself.

- **One band.** The herd and the phases behind it are one band, shared by a hash of the student for as long as the herd lasts
  (`experiments/one_herd_band`).
- **Turns.** Only the first 2.5 s, before the map can act, are spread so. Each later second goes to as few edges as its rate needs.
  Afterwards every band has one owner again, and the herd's large streams stay where they are.

| Streams on the busy lecture | One edge | One band | Turns |
|---|---|---|---|
| `premiere`, three seeds | 496, 503, 496 | 724, 727, 762 | 652, 644, 630 |
| Its first minute, seed 11 | 545 | 990 | 758 |
| `rough`, 8 edges | 1,175 | 1,209 | 1,211 |
| `exam-eve` | 1,709 | 1,734 | 1,734 |

A herd's streams grow with the edges times the width of phase that each has. Its thin tail is wide, and in one band every edge pays for
all of it. We kept turns. The two differ only while there is a herd.

## What each mechanism gains

Each row leaves one out, on seed 11. Release night is taken from 900 to 1,500 s.

| Left out | `premiere`: streams | Handovers an hour | Fullest | Night: streams | Handovers an hour | Fullest | Why it stays |
|---|---|---|---|---|---|---|---|
| Nothing | 652 | 0.81 | 1.37 | 564 | 0.085 | 1.30 | |
| Spreading a quiet lecture's start | 649 | 0.85 | 1.34 | 569 | 0.075 | 1.30 | Without it, 9,535 of the herd find all four of their edges slow or full |
| Passing a rush on | 660 | 1.45 | 3.69 | 577 | 0.70 | 1.35 | Balance, with an eighth of the moves |
| Moving a crowded edge's surplus | 1,039 | 0.39 | 1.43 | 760 | 0.041 | 1.34 | Those who share do not leave, so the edge declines seeks for good |
| Moving young strays | 697 | 0.52 | 1.34 | 587 | 0.060 | 1.30 | 4 to 7% of the streams |
| Keeping a herd's far seeks | 630 | 0.73 | 1.38 | | | | It costs 3% of the streams, but without it 8,419 requests overflow, not 205 |
| Declining seeks at 1.34 shares | 647 | 0.80 | 1.36 | | | | Nothing here. It is the only limit on a herd that seeks less than ten minutes away |

Spreading quiet starts costs the cluster 0.3% more streams and 0.3 connections a viewer-hour. In return no release need be announced.

What went: the forecast (a rush now shows in the age of streams), slices (an owner's bands have different successors), the search
for the cheapest piece, and the allowance for viewers whom two edges report.

## What failed

- **Declining from the mark at which an edge hands over** cost a herd 3% more streams. Edges sit at that mark.
- **Counting every large stream where it is**, and not only a herd's, cost release night 12%. Heavy edges gave away all their bands.
- **Giving each new half of a herd's band to a light edge at once** cost 2 to 35%, the more the smaller the bands. Boundaries are not cheap among seeks of a few seconds.
- **Giving away the densest band, wherever it lay,** cut a lecture into more runs than 2 KB can name. `steady-brief` on 20 edges then needed 13.5%, over
  its promised 12%. Gifts now go in runs, and it needs 11.3%.
- **A herd's rewinds looked like a rush**, and the map drew new bands over them.
- **Companions parted in a crash.** A cut lay exactly on a stream's phase, and a new route took a second to reach all of a stream's viewers.
- **Spreading while slots were short** left 325 of a class of 2,000 outside, who fitted into 16 slots on one edge.
- **A stranded edge that offered everything at once** took the slots that a victim needed.
- We guessed that a small least share would cost streams. Lowering it from 800 to 250 viewers left fewer stuck on a lecture's first edge.

## With real processes

`convoy bench --tls` on 8 cores, with 1,500 viewers of the catalogue and a herd of 3,000 that plays and then seeks, on 6 edges:

| | First frame p99.9, maximum | Refusals, violations | Streams on the herd's lecture |
|---|---|---|---|
| 0.3.0, one run | 281 ms, 343 ms | None | 82 |
| Now, two runs | 46 and 62 ms, 63 and 77 ms | None | 114, 113 |

Twice that audience on 8 edges overloaded the 8 cores, the generator too: 412 refusals and 4,483 late starts.
