# Fewer moves round a herd

With [spreading](spreading.md), `convoy sim` offered 0.06 handovers a viewer-hour on release night and 0.8 to 0.9 on the premiere. [Virtual machines](calm-release-night.md)
offered 0.22 and 2.4, where 0.2 and 1 are allowed. Figures here are simulated unless marked. [The manual](../docs/routing.md) has the rules and today's figures.

## Why the machines had three times as many

We replayed each run's trace on as many edges, and added one difference at a time. The rooms were those that the edges had reported, second by second.

| Handovers a viewer-hour | Night, 44 edges, 1,200 s | Premiere, 40 edges |
|---|---|---|
| As published: 32 edges, and a night of 3,300 s | 0.06 | 0.8 to 0.9 |
| The run's own edges and length | 0.105 | 0.96 |
| Hours of playing, as the runs count them | 0.13 | 1.23 |
| With the busiest edge lost | | 1.23 |
| And the reported rooms, under that run's rule for shares | 0.25 | 1.84 |
| On the machines | 0.23 | 2.4 |

- The simulator counted paused viewers' hours, which flattered it by 28%. It no longer does. It can also lose an edge (`--lose-edge`) and give edges unequal rooms (`--edge-rooms`).
- On the night, 42% of the handovers came in the first 80 s, which a short run does not dilute. A quarter came from one edge that shed and then had about a twentieth of its room.
- The premiere ran before edges with ample room got equal shares, so shares followed rooms of 4,000 to 20,000. With today's rule the same rooms cost nothing.
  We did not reproduce the last step to 2.4. A likely cause is that the edges which took the herd were the ones whose rooms then fell, and a replay loses that link.
- The spreading did not cause that run's late starts. Of 89, 85 fell in two seconds of the herd, on 20 edges, and all on one load generator. So did all 559 rate violations round it.

So the premiere missed even in simulation. Of its 10,400 handovers on 32 edges, 7,300 left crowded edges, which were the few that owned the phases beside the herd.
A herd of 20,000 sends about 100 viewers a second into those. Most of the rest were young streams whose band had just been given away.

## Designs

Streams, moves and the fullest edge trade against one another. Each row is two to four seeds of the premiere on 32 edges, taken as the work went on, so compare within a pair.

| Design | Streams over one edge's | Handovers an hour | Outcome |
|---|---|---|---|
| Before, with edges under 1,000 viewers left alone | +28 to 29% | 0.96 to 1.01 | |
| **Relay.** A heavy edge gives the herd's lecture away first, and counts half of those who have not yet left | +32 to 38% | 0.63 to 0.77 | Lost: each gift leaves streams behind |
| **Pack** the herd on fewer edges, to keep the others light | +26 to 31% | 0.73 to 0.99 | Lost: no clear gain |
| Pass on every rush of rewinds, over viewers or not | +33 to 38% | 0.54 to 0.65 | Lost |
| **Clear the way.** The phases round a new herd go to the lightest edges while they are empty | +27 to 30% | 0.62 to 0.79 | Kept, with the rules below. Six new seeds |

The losers were a few lines each, in `even_out` and `pass_on`, and were not kept.

## What each change gains

Each row leaves one out. Constants were chosen on seeds 1 to 9 and 21 to 26, and this table has 31 and 32. Seeds differ by as much as the small gains.

| Left out | Streams | Handovers an hour | Why it stays |
|---|---|---|---|
| Nothing | +26.8%, +27.7% | 0.68, 0.75 | |
| Everything | +28.1%, +29.9% | 0.95, 1.03 | The fullest edge had 1.34 times the mean, and now has 1.32 |
| Clearing the way | +28.1%, +31.3% | 0.79, 0.97 | |
| Passing on a large rush of rewinds | +26.1%, +27.9% | 0.74, 0.82 | The fullest edge has 1.33 to 1.34 without it |
| Strays are those that began away, not all that are young | +26.5%, +29.0% | 0.87, 0.83 | Also 0.115 for 0.147 on a short night |
| Small streams near a herd are strays at any age | +26.9%, +30.4% | 0.66, 0.63 | It trims the worst seeds' streams |
| No edge is crowded below 500 viewers | +28.5%, +26.2% | 0.77, 0.60 | 0.115 for 0.160 on a short night |
| Edges send strays to a heavy owner in turns | +27.1%, +27.3% | 0.69, 0.74 | Without it, two seeds of six reached 1.35 and 1.37 times the mean |
| One band in a route for all of a herd's far jumps | +27.0%, +27.8% | 0.67, 0.75 | Nothing here. On 40 edges they crowded the herd's own bands out of 2 KB, which cost up to 4% |

The short night is 1,200 s on 44 edges of unequal room, one of which is lost.

## What failed

- **Moving small streams at any age, anywhere in a herd's lecture.** When the herd sought, those still at its old place were moved just before they left: 563 handovers in a test that allows 96.
- **The same in every lecture** took 1.1 to 1.3 handovers an hour, and saved nothing on the premiere.
- **Counting a band of several owners as home.** Seeks that a crowded edge had declined then stayed on 29 edges for good.
- **No strays to a heavy owner** kept the fullest edge at 1.32, but cost up to 4% of streams.
- **Looking for strays only among the last round's streams** cost `steady-study` 3% more, so a crowded edge looks back 3 s.
- **Never calling an edge crowded below 750 viewers** let one of 60 small edges reach 1.5 times the mean.

## What is left

- The premiere's streams have little margin. Of the twelve seeds run with these rules, one needed +30.6%. A third of the excess falls in the minute of the herd's seek, when every edge merges by itself.
- Moves do not return to their earlier level after a herd. Its skips keep them at 10 to 35 a second for minutes, on the machines too, though with no peak in the herd itself.
- On 48 edges with one lost, the premiere needs 0.9 to 1.0 handovers an hour, and the fullest edge reached 1.38 on one seed of two.
  Virtual machines of that number, with an earlier form of these rules, gave 0.80 and 1.32.
- `rough` on 8 edges reaches 1.48 times the mean early in its run, as it did before.
- On one machine, five real edges use 7 to 14% fewer streams than the simulator, and make 25 to 43% fewer handovers. Its delay of 1.5 s for the map is probably too long there.
