# Zones and the national night on separate machines

## The questions that one machine left

1. **Does release night outlast the cut of its largest zone, at real distances?** On 32 cores the emulator of delays carries about 18,000 viewers
   ([zones on one machine](zones-on-one-machine.md)), a fifth of the night. All nodes there also share one kernel and one pool of cores, so a lost zone gives its processors to the others.
2. **Does `national` pass?** 90,000 viewers and their players keep 17 of 32 cores busy at the peak, so 300,000 need about 58.
3. **How few machines can answer those?** A tunnel's thread once took 0.37 of a core for 1,000 viewers, but viewers now get fewer messages.
   A rehearsal on 16 machines measures that again, and the two runs are sized from it with tunnels and generators half idle.

## The rehearsal

At 14da61da, with TLS, on 16 virtual machines of three AMD EPYC cores. Each zone had two edges, a machine of 12 stream servers, and one for its replicas, director and etcd.
The zones were 10, 25 and 40 ms apart, with 50, 25 and 25% of the students on four generators. The trace was `release-night --scale 0.17 --seed 9401 --until 390`, with 13,160 students.
The largest zone's servers were cut from everything at 336 s.

**It failed, by two refusals** (`edge_full`), one second after the cut. It had no violation in 62 million frames. The 5,058 victims went on within 1.37 s, and the slowest first frame took 254 ms.

The four edges that were left each counted 21 to 23 refusals with no shortage and no cause. The one whose counters we read in full had booked a fifth of its room.
By reading, only one path does that: `Connections::check_at_door` declines a request once an edge holds `crowded_from` viewers.
Our guess is that the victims put every surviving edge over that mark before a new director could raise it, 3.6 s after the cut. That is untested and unmended.
We did not run the whole night with this cut, as it would most likely have shown the same refusals at ten times the price.

An edge with 3,100 viewers kept its machine 37 to 40% busy, and its tunnel took 0.42 of a core. A generator with 3,300 was 31 to 45% busy, with 0.33 to 0.53 for its tunnel.
So 3,000 viewers a machine leave both about half idle.

## The national night

**It failed.** [The manual](../docs/scale.md#at-full-size) has the commands and main figures. It ran once, on 234 machines with 703 cores, for about 250 core-hours.

| Machines | By zone |
|---|---|
| Generators, each a hundredth of the students, on listed networks | 45, 30, 25 |
| Edges | 45, 30, 25 |
| Twelve stream servers of 1,450 slots | 8, 8, 8 |
| Replicas of two shards, with a director and etcd on one in each zone | 4, 4, 2 |

Ten generators added 40 ms and 0.5% loss to what they sent, so the loss was in one direction only. A stream servers' machine lost power at 517 s, and a replica's at 555 s. The busiest edge was frozen at 565 s.

| | Near players | Distant players |
|---|---|---|
| Students | 304,571 | 34,612 |
| Refusals | 6 `no_slot`, 2 `edge_full`, 1 `slow_stream_server` | 1 `no_slot`, 1 `edge_full` |
| Rate and start violations | 95,213 and 150 | 6,921 and 3 |
| Frames stopped with no known failure | 25,102 times | 2,979 times |
| Starts in their own zone | 98.8% | 98.2% |

5.2 billion frames were checked, and 227,000 viewers were playing in the busiest minute.

The violations do not follow the faults: 8,151 came in the fifth minute, and 8,000 to 15,000 in each from the tenth. The worst eight edges had 29% of the near ones.
The median machine was 51% busy from 300 s on, and the busiest 66%. 42 of 232 lost at least a tenth of their time to their hosts, and one 26%. At least three of those eight edges lost 17% or more.
So stolen time is a likely cause, but it is not shown.

Our mistakes:

- **We sized it too tightly.** The rehearsal's machines were 31 to 45% busy at this density. These were not half idle.
- **Two generators' outputs were not fetched** before the machines were given back. They may have been the largest, and so the worst. The streams are therefore only roughly comparable with the simulation.
- **`merge.sh` did not finish** in the 150 s that we gave it, so no violation was matched against the probe. The figures are from `convoy report --partial`. The refusals alone rule out a pass.

`merge.sh` compared each violation with every stall of its time, on any machine. It now looks them up by machine and path.
On made-up logs of 200 machines with 279,000 stalls, 10,000 violations took 64 s before and 0.4 s after, with the same verdicts (one run each). Reading and blaming the stalls still take 65 s.

## Release night with its largest zone cut off

The question: once the door no longer refuses on a stale mark, do 90,000 viewers outlast the cut of their largest zone at real distances?
One machine cannot say, for the reasons under the first question above. The smallest cluster that leaves machines half idle has 1,500 students on each of 60 generators,
and 64 edges, of which the 35 that survive then hold about 2,300 viewers each. With 20 machines for 200 stream servers and five for the store, that is 149 of three cores.
