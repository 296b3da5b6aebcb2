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
Our guess is that the victims put every surviving edge over that mark before a new director could raise it, 3.6 s after the cut. That was [confirmed in simulation, and mended](refusals-with-room.md).
We did not run the whole night with this cut, as it would most likely have shown the same refusals at ten times the price.

An edge with 3,100 viewers kept its machine 37 to 40% busy, and its tunnel took 0.42 of a core. A generator with 3,300 was 31 to 45% busy, with 0.33 to 0.53 for its tunnel.
So 3,000 viewers a machine leave both about half idle.

## The national night

**It failed.** [Earlier figures](earlier-figures.md#in-zones) has the commands and main figures. It ran once, on 234 machines with 703 cores, for about 250 core-hours.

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

**It did not pass.** The verdict is "no result", as explained violations touch 7.8% of the near viewers. It would otherwise have failed.
It ran once, at bf2442e1, for 170 core-hours. Six generators stood 40 ms further off, with 0.5% loss each way. The MTU was 60,000.
A first start of the load came after its start time, so no player ran, and we started it again on the same idle cluster.

```sh
convoy workload release-night --seed 9402 --until 900 > night.csv
convoy sim --trace night.csv --from 300 --to 900 --zones 3 --students 45,30,25 --edges 64 --json > sim.json
TLS=1 scripts/hosts/bundle.sh hosts night.csv dist/bundle edge.link_mbit_s=1000 stream.link_mbit_s=1000 stream.slots=470
scripts/hosts/merge.sh dist/results --failed-zone a --from 300 --to 900 --sim sim.json
```

The cut came at 566 s. It took 29 edges, 70 stream servers, two replicas, the director and a member of etcd.
Its 30,778 victims went on within 1.97 s, and none went back. No near start was late in those seconds, and none was refused, so the door's fix held.

| | Near players | Of those, unexplained | Distant players |
|---|---|---|---|
| Students | 92,929 | | 10,322 |
| Rate violations | 46,309 | 1,101 | 1,917 |
| Late starts | 348 | 57 | 23 |
| Late or missing saves | 9 | 0 | 0 |
| Wrong frames, in 1.3 billion | 0 | 0 | 0 |

The median machine was 36% busy, so this run was sized as intended. But 20 machines lost over a tenth of their time to their hosts.
A stream servers' machine lost 54%, a generator 52% and an edge 34%. Those three were on the path of 90% of the near violations, and of 1,055 of the 1,158 unexplained ones.
All nine faults of saving were on that generator.

What Convoy caused, or did not prevent:

- **Promise 5 broke** on the busiest old lecture for three minutes after the cut, with 18.8% streams against a bound of 16.2% at worst. The networks were listed, and the edges small.
- Two starts were refused `slow_stream_server`, at 121 and 145 s. Several paths from a stall to a refusal have been mended since, which no run on separate machines has confirmed.
- Edges went on opening streams on the machine that stalled all night, although others had room.
- Only 3,360 of 10,166 offered handovers were completed.

We ran neither night again. No change to Convoy helps a generator that loses half its time, so another run would mostly have drawn other machines.
