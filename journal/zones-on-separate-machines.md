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
