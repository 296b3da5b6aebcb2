# A calm release night

**One premiere passed, and no night did.** This lists every full-size run on separate machines since capacity and spreading were rebuilt.

## The problem

0.3.0's [release night](release-night.md) broke the rate promise while its edges moved viewers about and changed their minds about their own room.
The question was whether [steady capacity](steady-capacity.md) and the new map make the night calm, and whether a calm night passes.

## Method

Virtual machines of four cores, or three from run 5 on, TLS, default settings and frames of 128 bytes. The 200 stream servers were packed onto fewer machines, never one each.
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

## Three more runs

Run 4's generator was not the whole story: most of its violations had [too many frames](piled-up-delays.md), which was Convoy's fault. The tunnels were also near their limit. Each has two
threads, which need about 0.37 of a core each for 1,000 viewers. So these runs have [fewer writes](send-ahead.md#fewer-writes-on-a-full-size-night), [a cheaper generator](cheap-players.md), and 1,500 viewers on a machine.
The probe also counts a sender's stop in a datagram's delay, which explains more than before.

| | 5: night | 6: premiere | 7: night |
|---|---|---|---|
| Commit, seed | `51411b2`, 2029 | `f6e38f6` with a draft of `547d3ae`, 2030 | `547d3ae`, 2031 |
| Machines, edges | 143, 60 | 131, 48 | 143, 60 |
| Verdict | Fail | **Pass** | Fail |
| The probe's stalls | 5,122 | 275 | 22,211 |
| Near rate violations (unexplained) | 741 (19) | 147 (0) | 11,766 (399) |
| Near start violations (unexplained) | 0 | 0 | 33 (7) |
| Near viewers whom explained ones touched | 0.59% | 0.21% | 3.94% |
| Near starts over 100 ms, of those from the cluster | 3,461 of 261,315 | 1,908 of 160,847 | 3,583 of 262,481 |
| Handovers a viewer-hour | 0.31 | 0.78 | 0.26 |
| Edges that shed | 1 | 0 | 1 |

[The last section](#the-last-three-runs-in-full) has their other figures. Before them, two runs of 10,000 viewers on 16 machines had one violation and none, before and after the changes. One of their
generators was stopped on purpose for up to 180 ms at a time. That let delays pile up to 700 ms, but did not overfill a window in 450 s.

**Run 5's** 19 were on three edges that lost 12 to 27% of their time. 15 were overfull, which led to [a doubt of the quickest transit](piled-up-delays.md#a-queue-that-never-empties).
The other 4 met holds of up to 225 ms each way. We do not know how those became a delay beyond the budget.

**Run 6** had the edge cut 6 s into the herd, and the twelve noisiest machines of run 5 left out. A second reader of the probes' logs agreed with 146 of its explanations. The last rests on a queue into
one of the busiest edges, so it passes by the rule although Convoy's load probably shared in it.

**Run 7** had four times the stalls, although its machines were chosen by 35 minutes under load. Stolen time moves from machine to machine, so choosing helps little.
377 of its unexplained violations were on two generators that lost half their time for seconds, and whose own threads were mostly 140 ms late or more. That lag adds to the path's delay,
and the probe does not see the sum. 54 had a stall on their path that was held against Convoy, nearly all for an edge's burst of packets. Without those two machines the run would still have failed, by 29.
One edge shed for a slowdown of 2.7 s, and [again 31 s later](steady-capacity.md#a-second-verdict-on-too-short-a-measurement). It made 1,369 of the 5,037 handovers.

We did not run an eighth: we had no fix for run 7's cause, and another try would only have drawn other machines.

## What to try next

- Take a frame's arrival from the kernel's timestamp, so that a generator's lag is not counted as the path's. That changes what is judged, and needs a review.
- Let an edge whose machine is starved take fewer viewers. Its gauges see neither stolen time in the tunnel nor the tunnel's queue.
- Ask the open connection sooner in a herd's seek, which has two fifths of the premiere's [slow starts](first-frames.md).

## Not run

`exam-eve` at full size; 200 stream servers on a machine each; and 0.3.0 on the same machines.

`exam-eve`, with 180,000 viewers, has been run at a tenth of its size, at `53b5fb9`. It had no refusal or broken promise, and the 3,224 victims
of its faults went on within 1.64 s.

## The last three runs in full

The machines are virtual, with two to four AMD EPYC cores. Those that lost most time to their hosts were left out, but some of the rest lost up to 77% for a moment.
Their traffic goes through tunnels that cost twice the sender's processor time. Viewers use TLS. Each figure is from one run.

**On separate machines the premiere passes, and neither night does**, so the nights' streams do not yet count.

Frames are 128 bytes, and all settings are the defaults. The 200 stream servers share 20 machines. A tenth of the players are
*distant*: behind a 40 ms round trip with 0.5% loss each way. Each night loses a stream servers' machine, a store replica and an edge.
The premiere loses its busiest edge 6 s into the herd.

```sh
convoy workload release-night --seed 2031 --until 1200 > night.csv
TLS=1 scripts/hosts/bundle.sh hosts night.csv dist/bundle edge.link_mbit_s=RATE stream.link_mbit_s=RATE
convoy sim --trace night.csv --from 300 --to 1200 --edges 60 --json > sim.json
scripts/hosts/merge.sh dist/results --from 300 --sim sim.json --failed-hosts 3
```

| | `release-night`, at `51411b2` | At `547d3ae` | `premiere`, at `f6e38f6` with a draft of `547d3ae` |
|---|---|---|---|
| Machines, and edges among them | 143, 60 | 143, 60 | 131, 48 |
| Stalls that the probe saw | 5,122 | 22,211 | 275 |
| Near players' rate violations, and those unexplained | 741, **19** | 11,766, **399** | 147, 0 |
| Their start violations, and those unexplained | 0 | 33, **7** | 0 |
| Their first frame from the cluster: p99.9, maximum | 207 ms, 474 ms | 237 ms, 887 ms | 199 ms, 302 ms |
| The slowest recovery | 1.99 s | 1.85 s | 1.80 s |
| Distant players' violations a viewer-hour | 0.19 | 0.16 | 0.05 |
| Near players' handovers a viewer-hour | 0.31 | 0.26 | 0.78 |
| Streams per playing viewer, cluster | 50.5%, 1.9% over the simulation | 50.7%, 2.0% over | 46.9%, 1.7% over |
| and on the new lecture | 5.35%, 3.8% over | 5.29%, 4.2% over | 4.68%, 1.3% under |

No run had a refusal, or an order or resume violation. The first night's unexplained violations were on three starved edges, and 377 of the second's on two starved
load generators. Convoy's own load may have shared in the stall that explains one of the premiere's.
A night peaked at 42,900 streams. Its edges averaged 16 cores, the stream servers 3 and the store 1.

`exam-eve`, with 180,000 viewers, **has not been run at full size**. [Routing](../docs/routing.md#figures) models the control plane up to a million viewers, and [the store's page](../docs/store.md)
has a shard under the saves of 300,000.
