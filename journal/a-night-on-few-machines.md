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
