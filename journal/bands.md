# Bands: where to cut a lecture

[Spreading](spreading.md) has since replaced the forecast, the slices and the marks.

A lecture that outgrows an edge must be split, and every viewer who then has to move reconnects.

The figures come from `placement_bench`, a model that drives the real `Placement` and `Router`, with
seeds 1, 2 and 3 unless one figure is given.

## Boundaries are cheap and moves are not

In `convoy sim`, 20,000 viewers on 12 edges need 0.06–0.13% more streams than on one (`brief`) and
1.2–2.3% more (`study`), against a target of 5%. So placement does not look for the fewest bands, or
for even edges. It leaves an edge alone below 80%, and then moves the piece with the fewest viewers.

## Cut ahead of the rush

Newcomers at position 0 fill the phases just behind the lecture's start, which are empty until then.
The forecast puts 30 s of expected arrivals there. They weigh on an edge and cost nothing to move, so
the ordinary search for the cheapest piece cuts there, and the rush needs no rule of its own.

| 20,000 join 70,000, on 40 edges | Viewers handed over in the rush | Fullest edge |
|---|---|---|
| Present load alone (`kLargestGain = 0` in `forecast.cpp`) | 18,433, 19,717, 20,023 | 85% |
| With the forecast | 1,557, 1,776, 991 | 83–84% |

It does nothing for slow growth that is spread over the whole lecture: about 11,000 of the catalogue's
70,000 move either way.

## Slices

With one successor for a band, that edge inherits all of it.

| 20,000 viewers, one of 12 edges lost | Fullest edge | Route | Route changes in the rush |
|---|---|---|---|
| Whole bands (`kMaxSlicesPerBand = 1` in `placement.cpp`) | 110%, 81%, 132% | 1.1–1.3 KB | 13–14 |
| Slices of 15% | 88%, 84%, 88% | 4.8–5.1 KB | 74–78 |

We pay the longer route. The map holds only the cuts. Successors are ranked by a hash that leaves the
owner out, so the map after its death names the edges that its viewers have already run to.

## What failed

**A handover looked like a rush.** For a moment both edges report the viewers who move. We had allowed
for that in the receiver's load, and thought that taking the lesser of two slopes kept it out of the
trend. It did not: with 3 s of overlap, 12,000 viewers arriving over 400 s caused 5,970–10,410
handovers in six seeds, against 6,150–6,930 with none. Now faster growth is not believed for 5 s after
a move, and the range is 6,050–6,780.

**The forecast was too coarse for a million viewers.** It had one point a second. At 333 arrivals a
second a point was larger than the room on any edge, and one edge reached 121%. With 8 viewers a point
that fell to 104%.

**The rest was the margin.** We guessed that the 104% came in the first seconds, before the forecast
had a trend. Printing it by the second showed a slow climb from second 47 to 72. A stream may stay 3 s
past its band, so that it does not bounce between edges. But these bands were little more than a second
wide: the director moved a boundary, counted the viewers as gone, and none left. With the margin held to
an eighth of the slice, the same seed peaks at 90%.

**The cure for handovers switched the forecast off in a burst.** When 20,000 arrived anywhere within
20 s, half were handed over. Letting the forecast reach ten times the audience instead of three changed
no digit of the result, and that gave it away: the first move came before there was a trend, and moves
then kept the trend at zero. Now a group's first estimate is always believed.

| `convoy sim`, first minute of `steady-brief`, 12 edges, worst seed | Handed over | Peak streams (7,089 on one edge) |
|---|---|---|
| Trend held at zero | 10,226 | 10,674 |
| First estimate believed, up to three times the audience | 4,437 | 8,737 |
| Up to ten times | 2,894 | 8,016 |

## Left alone

At a million viewers the new lecture has about 500 bands and a 58 KB route, because the hashed tail
leaves each edge room for only some 400 of its viewers. Clearing whole edges for it would shorten the
route, and move the tail's viewers instead. We have not built that.
