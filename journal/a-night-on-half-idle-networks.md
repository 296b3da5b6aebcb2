# Release night on half-idle networks

## The questions that one machine cannot answer

[The last night](a-night-on-few-machines.md) was sized twice too densely, so its question is still open. One machine has no network that stalls, and its nodes share one kernel.

1. **Do two cores a machine suffice for 2,250 viewers, and does a host take less from a smaller machine?** The night needs about 95 machines, so each core more costs about 65 core-hours.
   A rehearsal on eleven machines has a tenth of the night at the same density. Two edges and two generators have two cores, and two of each have four. Two machines hold 100 stream servers each, which gives each as many links as on the night.
2. **Does release night pass when its networks are half idle, and with a tenth of 0.6.0's rate violations?** At 7.5 packets a playing viewer and 12,500 packets a second each way, the fewest machines are 40 edges and 40 generators.
   Ten more hold 200 stream servers, and five the store. 0.6.0 runs first and the new code second, on the same machines and the same trace.

The seeds are fixed here, before any run: 9821 for the rehearsal, and 9822 for the night. The night lasts 860 s, with TLS.
The busiest stream server is killed at 600 s, the busiest replica at 620 s, and the busiest edge is frozen at 640 s.

## The rehearsal

**It passed, with no violation and no refusal**, and the probe saw no stall. It ran `5d30f335` once, with TLS, for 4.9 core-hours. The machines are virtual, with AMD EPYC cores. Their speeds can differ twofold, and their traffic goes through tunnels.
The trace was `release-night --scale 0.1 --seed 9821 --until 460`, with 8,079 students, and the three faults came from 420 to 435 s. Their 2,061 victims went on within 1.44 s, and the slowest first frame took 263 ms.

| From 300 to 420 s, two machines of each | Busy | Taken by the host |
|---|---|---|
| Edges of two cores | 35%, 39% | 5%, 2% |
| Edges of four | 24%, 18% | 14%, 19% |
| Generators of two | 32%, 35% | 4%, 3% |
| Generators of four | 16%, 17% | 4%, 2% |

Two cores sufficed, and more cores did not lessen what a host took. But viewers got only 3.5 messages and 4.6 packets a second, probably as a tenth of the students merge less. And 5,800 were playing where the night's density would have 7,000.
At 7.5 packets, two cores would be over half busy. So the night's machines have three.

It showed two bugs: [streams gather on one machine](bugs/light-load-gathers-on-one-machine.md) while loads are light, and [a planned fault missed the busiest stream server](bugs/planned-fault-misses-the-busiest.md).

## The night

**Neither version passed. The new code had 38% of 0.6.0's rate violations, and the aim was a tenth.** [The manual](../docs/scale.md#at-full-size) has the commands and main figures.
Each ran once, 0.6.0 first, on the same 95 machines, for 161 core-hours together. All had three cores, but for two of the store's, with two. The three faults were made in both, within 10 ms of their times.
Each version was judged by its own players and `convoy report`, and both by the same probe and verdict.

| | `8b048f88` | 0.6.0 |
|---|---|---|
| Verdict, and viewers whom explained violations touch | Fail, 4.8% | No result, 7.6% |
| Rate violations, and those unexplained | 8,992, 1,314 | 23,618, 3,607 |
| Of all those, on the screen | 278 | 1,167 |
| Windows with too many frames | 175 | 5,593 |
| Late starts, and those unexplained | 59, 12 | 93, 25 |
| Faults of saving, and refusals | 0, 0 | 18, 0 |
| Frames stopped with no known failure | 15 times | 1,019 times |
| Rate violations whose stall was a generator's machine's | 7,464 | 16,289 |
| An edge's | 988 | 6,656 |
| With no stall, or one of a single path | 540 | 673 |
| Stalls that the probe saw, and those of a second or more | 11,125, 61 | 20,777, 3,248 |
| Packets a second that edges sent for each playing viewer | 6.7 | 7.9 |
| The median edge's packets a second: from 300 s, and in the last full minute | 10,300, 12,100 | 12,100, 14,200 |
| The median edge, and generator: busy | 38%, 38% | 40%, 43% |
| Time that their hosts took from those | 4%, 5% | 4%, 6% |
| Connections opened, and handovers offered | 275,513, 2,911 | 278,433, 4,141 |
| The fullest edge over the mean, usually | 1.22 | 1.20 |
| Processor time for each playing viewer, µs a second: edges, stream servers, store, generators | 162, 31, 16, 122 | 163, 34, 14, 153 |

So the layout was sized as intended this time. Against the last night, half the density left a 13th of 0.6.0's violations, on other machines and another seed.

### Why

**Machines stalled while their hosts took a third of their time or more, and hardly otherwise.** We cut the 80 edges' and generators' time from 300 s on into spans of 10 s:

| The host took | Spans, new code | With a stall of that machine | Spans, 0.6.0 | With a stall |
|---|---|---|---|---|
| Under 20% | 4,082 | 0 | 4,130 | 3 |
| 20 to 30% | 184 | 2 | 184 | 4 |
| 30 to 40% | 105 | 14 | 88 | 9 |
| More | 109 | 30 | 78 | 30 |

A machine went from 4% to 60% within 20 s, and back, under a steady load. So we infer that other work on the host is the cause, which we cannot see from inside.
Five of the new code's 11,125 stalls were a late timer, and nearly all others were held packets. Of its 9,051 violations, 9,010 had an edge or a generator that lost a fifth or more of the window's 10 s. Three generators caused 82%.

The 1,326 unexplained violations:

| | |
|---|---|
| 790 | Had a stall of a generator's machine, which the rule holds against Convoy: 670 for a burst of packets at either end, and 120 for more packets than in any calm second. The verdict cannot tell a burst that causes a stall from the backlog of the one before, and we did not change it |
| 536 | Had no stall over the probe's 250 ms. Two thirds met a hold of 200 to 250 ms, and 523 were on a generator that lost 30% or more. A starved generator's own lag adds to the path's, and the probe does not see the sum |

**It was not the generators alone.** Nine of the 536 were on generators that lost under a fifth. Their edges lost 33 to 59% and held packets for 110 to 240 ms. Those would have failed the night by themselves. We do not know how such holds became a broken window.

**No edge was named sick, and none stalled for long.** The two edges with most violations had 585 and 329 of them in one second each, at their first stall. Leaving an edge after three stalls cannot prevent that.

**The gain is not shown to be the code's.** By the table above, the new code met at least as many starved spans. But 0.6.0's worst generator lost about 60% for 80 s, and caused 55% of its violations.
Only the overfull windows, which are the sender's to prevent, fell by far more than the stalls did: from 24% of the rate violations to 2%. Shorter stalls may have a share in that too.

### The last night's loose ends

Its outputs were not kept, so this is by reading. Its fullest edge had 1.41 times the mean. An edge may hold 1.32 shares, and the mean counts an edge that is out or on probation, which among twenty makes about 1.39.
Its 19 refusals were not recorded by reason, and the verdict now lists those. Neither came back.

### The verdict's time

On 0.6.0's outputs it took 39 s, with 46 s of processor time, on twelve cores that other work kept full. A third went into finding each stall's machine, which looked at all of a bad machine's hundreds of stalls for each.
It now asks each path whether it has any. With that and quicker parsing, those outputs take 14 s as JSON, which is unchanged byte for byte. The new code's take 17 s as text, like the 39. Each is one run, and the changes were not timed apart.

### What to try next

- **Run the night on machines with cores of their own.** Here about one span in 25 lost 30% or more, and a night has 4,500. A passing night would be luck, so we did not run another.
- Let an edge read the time that its host takes, and hand its viewers over before it stalls. Two of the three edges that we looked at had lost over 30% for 10 s before they stalled, but most such spans had no stall. It would not help a generator.
- Trace one of the nine windows with `--record`.

## A question for a small cluster

The night failed, and not by the generators' machines alone, so `national` is not run at full size. What it would have shown of correctness needs separate kernels and disks, but not its size:

3. **Do viewers outlast the loss and return of their largest zone at real distances, and does every acknowledged place outlast a power cut of all replicas?** The store's format has changed since a zone was last cut on separate machines.
   On one machine a killed node's kernel closes its connections, and all replicas share a page cache.

A twentieth of `national` needs 27 machines, if the edges that are left are to hold the night's 1,700 playing viewers. The zones are 10, 25 and 40 ms apart. The largest is cut off at 500 s, loses power, and returns at 620 s.
Afterwards a second load of new students runs for 45 s, and all replicas lose power under it. The seeds are 9823 and 9824.

### The answer

**Viewers outlasted the zone, and no place was lost. But the run has no result by the verdict**, as explained violations touch 17% of the viewers, and it would otherwise have failed. It ran `8b048f88` once, with TLS, for 35 core-hours.

| Machines | By zone |
|---|---|
| Generators, on listed networks | 3, 2, 2 |
| Edges | 5, 4, 3 |
| Twelve stream servers of 800 slots | 1, 1, 1 |
| Two replicas, one of each shard, with a director and etcd on one in each zone | 2, 2, 1 |

| `national --scale 0.05 --seed 9823`, 17,331 students | |
|---|---|
| Refusals, resume violations, and wrong frames in 245 million | None |
| The zone's 4,284 victims | All went on within 1.74 s, and none went back. The elected director was among the lost |
| The return | All 64 nodes were ready within 7 s |
| Rate violations, and those unexplained | 7,347, 937 |
| Late starts, and those unexplained | 45, 7. Four came within 16 s of the cut |
| Streams for each playing viewer: cluster, new lecture | 72.7% and 31.5%, against 72.1% and 28.8% simulated with no loss |

Every violation was on one of two generators, whose hosts took half of their time. The other five had none, through the loss and the return, although three surviving edges lost 34 to 48%.
The fullest edge usually had 1.45 times the mean, probably as listed students stay in their zones, and return only at their next request.

**The power cut** dropped whatever had not been synced on the replicas' five machines, which also held etcd. By our mistake four generators began 10 s early, so it came 46 to 56 s into the second load.
We stopped the players and edges before the replicas started again, so that no repeated save could hide a loss. Both shards were whole 6 s later. `convoy positions export` then read each student back.

| | |
|---|---|
| Students of the second load with an acknowledged save, by `--record` | 10,607 |
| Their position was the last acknowledged one | 10,431 |
| It was a later one that they had sent | 176 |
| It was anything else | 0 |
| Students of the first load whose export was the same before and after | All 14,717 that we compared. The other 2,614 were not read in time before the cut |

One cut finds a missing sync, but would seldom find an acknowledgement that leaves just before its sync: a sync takes under a millisecond on these disks.
This says nothing of 300,000 viewers' load on the surviving zones, which is still unmeasured with today's code.
