# A calm release night

**No run passed.** This lists every full-size run on separate machines since capacity and spreading were rebuilt.

## The problem

0.3.0's [release night](release-night.md) broke the rate promise while its edges moved viewers about and changed their minds about their own room.
The question was whether [steady capacity](steady-capacity.md) and the new map make the night calm, and whether a calm night passes.

## Method

Virtual machines of four cores, TLS, default settings and frames of 128 bytes. The 200 stream servers were packed onto fewer machines, never one each.
Machines that lost much time to their hosts in a burn-in were left out. Others turned noisy later. Each row is one run, and the verdict is that of `merge.sh`.

## The runs

| | 1: night | 2: night | 3: premiere | 4: night |
|---|---|---|---|---|
| Commit | `4bf878f` | `f051a10` | `3571504` | `85c42e6` |
| Machines, edges | 85, 32 | 126, 38 | 118, 40 | 141, 44 |
| Verdict | Stopped at 302 s | Fail | Fail | Fail |
| Refusals | 3 | 6 | 1, distant | 0 |
| Near rate violations (unexplained) | 8,923 | 7,966 (921) | 1,139 (527) | 3,356 (1,627) |
| Near start violations (unexplained) | 110 | 19 | 89 (70) | 13 (8) |
| First frame, p99.9 | | 281 ms | 317 ms | 259 ms |
| Slowest recovery | | 1.8 s | 1.9 s | 1.99 s |
| Handovers a viewer-hour | 4.3 | 0.83 | 2.4 | 0.22 |
| Distant violations a viewer-hour | | 1.0 | 0.10 | 0.23 |
| Streams against the simulation: cluster, lecture | | +2.6%, +6.7% | +2.5%, −11% | +1.8%, +1.0% |
| Edges that shed | 2 | 3 | 0 | 1 |

Runs 2 and 3 used seed 2027, and run 4 used 2028. The runs differ in code and in machines at once, so the table does not give any one change's gain.

**Run 1** found a loop that the simulation did not have. A lightly loaded edge pays its fixed costs over few viewers, so it measured a high price and reported little
room. It was then sent fewer viewers. Rooms ranged from 3,200 to 20,000 on like machines, and the fullest edge had 2.2 times the mean. We had guessed that the
price would be nearly flat in the load.

**Run 2** was calmer. Most of its unexplained violations were on two load generators that lost about 19% of their time to their hosts.

**Run 3** has a mistake of ours: the edge was cut off 33 s into the herd, where 5 s was meant. So it does not test a failure at the herd's peak. Of its 527 unexplained
violations, 521 were on one generator whose tunnel stalled in the herd.

**Run 4** refused nobody, and had no order or resume violation in 1.92 billion frames. Its three faults had 4,678 victims. One generator, which lost 29% of its
time, had 1,489 of the 1,627 unexplained violations. That leaves 138 with no such excuse. The explained ones touched 1.2% of the near viewers.
The probe saw 9,436 stalls, and cost 2.6 cores over all machines. The fullest edge usually had 1.23 times the mean of viewers, and 1.32 at most.
An edge's capacity ranged over 6.5 to 46.5% in the last ten minutes, with a median near 17%, under a load that was not steady. One edge shed 74% for 1.9 s.
Stream servers sent 98.8 GB, and the last hop carried 249.7 GB.

## What we learned, and did not

- Handovers fell twentyfold from run 1 to run 4, and the streams now agree with the simulation on release night. Both still miss on the premiere.
- Run 4 has more near rate violations than 0.3.0's run, which had 263 on 273 machines. These machines were noisier and more crowded, but we did not run 0.3.0 on them.
  **So a regression is not ruled out.**
- A generator that is starved in slices shorter than the probe's threshold falls behind with no stall on record. We did not widen what counts as explained.
- The simulation has 0.06 handovers a viewer-hour on release night and 0.8 to 0.9 on the premiere. Real machines have about three times that.

## Not run

`exam-eve` at full size; 200 stream servers on a machine each; three nights in a row on one machine; and 0.3.0 on the same machines.
