# Release night on the fewest machines

## The questions that one machine cannot answer

1. **At how many packets a second does a machine's network begin to stall?** The last night had 4,400 viewers a machine, and its networks gave way while its processors had room.
   On one machine packets cross a loopback interface, which has no such limit. A rehearsal on nine machines raises the load steadily past that point: three edges, three generators,
   two machines of stream servers and one for the rest. The edges and generators have three, four and eight cores, to show whether more cores buy more packets.
2. **Does release night pass on separate machines, and with a tenth of 0.6.0's rate violations?** One machine has no stalls of that kind, and its nodes share one kernel.
   The night runs on the fewest machines that stay under half of the rehearsal's limit with the new code. The new code runs first and 0.6.0 second, on the same machines and the same trace.

The seeds are fixed here, before any run: 9811 for the rehearsal, and 9812 for the night. The night lasts 860 s, with TLS.
The busiest stream server is killed at 600 s, the busiest replica at 620 s, and the busiest edge is frozen at 640 s.

The first rehearsal did not reach the limit, and showed that a tunnel joins the packets for one peer. So a second, with seed 9813, asks **whether the limit depends on the number of peers**:
one edge is raised to 14,000 viewers from eight generators, on ten machines.

## The rehearsals

Both ran `56bba868` in a development build, with TLS, on virtual machines with AMD EPYC cores. Their speeds can differ twofold, and their traffic goes through tunnels. Together they took 8 core-hours.

| | First | Second |
|---|---|---|
| Trace | `release-night --scale 0.24 --seed 9811 --until 350` | `--scale 0.2 --seed 9813 --until 320` |
| Viewers an edge, before the faults | 4,700 to 6,300 | 14,100 |
| An edge's packets a second, each way | About 25,000 | About 60,000 |
| Its tunnel's one thread | 0.35 to 0.43 of a core | 0.74 |
| Time that the edges' hosts took, at that load | 2%, 12% and 28% | 3% |
| Stalls during the trace | 2, on the edge that lost 28% | None |
| Rate violations | 7, on that edge | 1,597, all in the stops after the trace's end |
| Verdict | Fail: 4 unexplained after the trace's end, and 56 refusals | Fail, with 2 saves missed as well |

**The limit is the host's more than the machine's.** On a quiet host an edge carried 60,000 packets a second each way, and gave way only when 10,000 viewers a second stopped on top of that.
The edge whose host took 28% began to drop packets near 25,000. It was the one with eight cores, so more cores bought nothing. A machine cannot be chosen for its host, so we take half of the lower figure: **12,500 packets a second each way**.

We had guessed that more peers cost more, as a tunnel joins the packets for one peer. Eight generators in place of three changed little: the tunnel made one packet of 3.6, against 3.8.

The refusals came after one edge of three was frozen. The other two then held 8,000 to 9,000 viewers on two threads each, and refused for want of processor time while they stated room for 15,000 and more.

| Packets a second for each playing viewer, at an edge | |
|---|---|
| Messages to the viewer | 4.6 |
| The pure acknowledgements of those | 4.6 |
| Saves and the like, from the viewer, and their acknowledgements | 0.8 |
| Links to stream servers, where a batch, its reply and that one's acknowledgement are three packets | 0.7 |

So a message costs two packets, and nothing else is worth much. The tunnel takes about 7 µs for a packet.

## The failed night's stalls, replayed

The emulator now [replays measured stalls](../docs/networks.md#the-emulator). We drew 24 of the 151 paths between edges and generators that stalled in one minute of the night with 4,400 viewers a machine.
Most of its stalls are queues that swell and drain, with a median of 396 ms towards the viewer. A spell of losses is replayed as a blackout, which is harsher than it was, and delays under 250 ms were not recorded.

1,500 viewers watched for 135 s, half of them alone on a lecture, as in the row `stalls` of `benchmarks/rate/run.sh` but with three edges. Each is one run on two cores of a busy machine.

| Code | Rate violations | With too many frames |
|---|---|---|
| 0.6.0 | 1,845 | 103 |
| `56bba868` | 1,938 | 120 |
| `f7425a95` | 1,812 | 110 |
| The same, with players that report every late message | 1,684 | 15 |

An overfull window was usually over by one message. A player did not report a message whose delay and length together passed 920 ms, as past mending, so the brake held nothing for it.
With nine frames a message that is any stall over 560 ms. Nearly all of the 15 that were left followed stalls of over a second.

That change was not in the night below. It has [since been made](bugs/long-stall-overfills-a-window.md).

## The night

**Neither version passed, and the new one had a third more rate violations.** The aim was a tenth as many. [Earlier figures](earlier-figures.md#on-separate-machines) has the commands and main figures.
Each ran once, the new code first, on the same 50 machines, for 111 core-hours together. Twenty were edges, twenty generators, five held 40 stream servers each, and five the store, with directors and etcd on three of those.
All three faults were made in both, within 8 ms of their times.

| | `cf60423a` | 0.6.0 |
|---|---|---|
| Messages a second for each playing viewer, by minute of the rush | 6.5 to 6.9 | 7.3 to 8.6 |
| Packets a second that edges sent for each playing viewer | 7.5 | 8.7 |
| The median edge's packets a second each way, by minute | 22,000 to 28,000 | 24,000 to 39,000 |
| The median edge or generator: busy, and taken by its host | 35%, 17% | 39%, 13% |
| Stalls that the probe saw, and those held against Convoy | 52,628, 3,161 | 29,287, 1,295 |
| Violations whose stall was an edge's machine's | 208,641 | 163,606 |
| A generator's | 204,040 | 148,641 |
| A stream servers' machine's | 7,331 | 1,195 |
| With no stall, or one of a single path | 7,328 | 4,480 |
| Windows with too many frames | 78,850 | 53,379 |
| Connections opened, and handovers offered | 530,500, 39,303 | 394,087, 26,549 |
| The fullest edge over the mean, usually | 1.41 | 1.18 |
| Processor time for each playing viewer, µs a second: edges, stream servers, store | 179, 31, 15 | 176, 36, 16 |
| The same for the generators | 134 | 163 |

### Why

**We sized it twice too densely.** We took 2.8 messages a second for the new code, which gave 12,500 packets on twenty edges. That figure is the simulator's, for the settled night.
[Its own page](twelve-frames.md) has 5.2 for a real cluster in the rush, and we did not count them ourselves beforehand. So the networks ran at the load at which a rehearsal's worst machine had stalled, and **the question at the top is still open**.
At 7.5 packets a viewer, half idle means about 40 edges and 40 generators.

- **Convoy added packets when the networks were late.** [Rough paths get short messages](bugs/delays-make-more-packets.md), and a round trip of 10 ms costs a merging class 18% more. We first blamed one rough viewer for a whole shared stream, but on the emulator that added 2%.
- **The hosts were busier than in the rehearsals.** Thirty of the forty edges and generators lost a tenth of their time or more in the first run, and 24 in the second. The third minute of the first had 11,298 violations at only 9,400 packets a second, so half idle may not be enough either.
- **The same machines did not mean the same luck.** The three generators with most violations in the first run were not among the worst eight machines of the second. So these runs neither show nor rule out that the new code is worse.
  Its further connections and handovers may be an effect of the stalls, or a cause.
- **2,538 of the new code's 2,600 faults of saving** were late acknowledgements on one generator, nearly all while its paths were held for 3 to 8 s. No stall of the second run reached 4 s.
- **Leaving sick edges did little.** The director took an edge out for its network four times, for 30 s each. Half of the violations were generators', which no choice of edge avoids, and the other half were spread over many edges.

The outputs were 38 and 31 MiB. The verdicts took 41 and 36 s on twelve cores that other work kept full, so we have not shown the 30 s that we aimed for.

### What to try next

Count the messages of a real rush with a round trip of 10 ms, and size from that. Mend the two bugs above first, as both can be measured on one machine. Then alternate the versions at least twice.
