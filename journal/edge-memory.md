# Memory at the edge

**Problem.** The planner is within 4% of its floor, and a settled release night still needs 38% of a stream for each playing viewer. An nginx cache of 144 GB needs 40%, and a larger one beats us.

**Outcome.** An edge may keep the frames that pass it, and evicts by next use. A stream that it feeds keeps its slot, and its server stands by. That saves bytes and no servers.
A rule that saves 38% of the slots too exists in the simulator alone. [The manual](../docs/memory.md) has the design.

All runs were on a busy Xeon virtual machine, with one seed each unless more are given.

## The store

An earlier model had compared the policies on a settled night with 144 GB: LRU 32%, W-TinyLFU 26%, next use 23%, and foresight 23%. So next use was built, with the lecture's recent demand for frames that nobody is known to want.

| `convoy sim`, release night, seed 71, 900 to 3,300 s, starting empty | Streams | Origin streams |
|---|---|---|
| 144 GB on one edge | 38.3% | 23.6% |
| 360 GB on one edge | 38.3% | 19.3% |
| 144 GB on nine | 38.6% | 24.1% |
| 576 GB on nine | 38.6% | 17.2% |
| 144 GB on nine, `--policy none` | 94.2% | 27.9% |
| 576 GB on nine, `--policy none` | 94.2% | 17.6% |

These figures, and all below, are from before lone streams ran fast. With that, the first two rows are 37.6% and 23.1%, and 37.6% and 18.8%.

- **The store keeps no record of its readers.** The model followed each one through every block. Here the edge hands over all positions every 4 s, and the store extrapolates. It lost 0.2 to 0.6 points against the model's nine edges, and no viewer's code calls the store.
- **No eviction scans.** Blocks stand in 255 lists by the logarithm of their next use. One is ranked again when a stream passes it, when it is next to go, and by a sweep of at most about 20,000 blocks a round.
- **A claim and a slice are one thing:** a share of the block. So frames in a slow viewer's queue are still inside the bound.

**Wrong guess: that ranking by next use keeps a seeking student out by itself.** The snapshot showed the seeker as a stream, so the frames of the next seeks seemed to be wanted soon, and kept that rank until the sweep.
In `OneStudentsSeeksDoNotFlushWhatOthersWillNeed` a follower lost 72% of its frames. Now a stream counts only after 2 s, and a new block is ranked again in the next round.

**Wrong guess: that an eighth more covers the allocator's rounding.** With a bound of 150 MB, a real edge grew by 232 MB. A loop that only filled the store with mixed bit rates reached 1,151 MB for 1,000.
With an arena of its own, the edge grew by 125 MB and the loop reached 997 MB. Gaps then take 3 to 7% of the room, which the simulator does not model.

## Changing between memory and a server

Closing the stream at its server, and opening it again where the memory ends, would need a booking for every such stream, an opening for every hole, and a second way to learn that a recording is withdrawn.
So the stream stays open, and one order names the first frame that the server must send. The server's clock runs on, so it resumes by itself, on time and with no burst.
It also counts the seconds that it passed over, so the headline figure is still the servers' own count. A server of 0.6.0 should ignore the order and send everything, which was not run.

Of the last 300 random seeds with memory on, over all weathers, none broke a promise. Before that, seed 1131 sent a viewer 5.2% too many frames as their edge began to drain, with memory on and not off.
It passed once held streams repeated a message's wait. Whether that was its cause was not established.

## Real processes

Stored video of 1.5 Mbit/s over TLS, with the `study` habit, on two or three reserved cores. No run broke a promise or refused anybody.

| | Origin streams | Simulated |
|---|---|---|
| 450 viewers on two lectures, 0.4 GB, 60 to 120 s | 40.5% | 37.5% |
| 600 viewers on one lecture, 0.15 GB, 60 to 120 s | 46.4% | 40.9% |
| The first on two edges with 0.8 GB. A stream server is killed at 38 s and an edge at 50 s | 310 victims went on within 376 ms | |

The second is more than a tenth off. It has 2.4 s of video for each stream, which is less than a stream sets aside. It ran before blocks were ranked after their last frame is sent, which moved the simulator to 41.6%.

| An edge's processor seconds, with one thread, by turns | Memory off | On |
|---|---|---|
| The 600 viewers on one lecture, for 120 s. 29% of streams come from memory | 23.6 | 24.5 |
| 600 viewers over the catalogue, for 40 s, while 0.5 GB fill. 5% come from memory | 6.8, 7.4, 7.2 | 9.3, 9.0, 9.2 |

**The aim was a tenth more at most, and an edge that is filling misses it,** by costing 28% more. It copies every frame, into pages that it has never touched. Which of the two costs more was not measured, and huge pages were not tried.

## Against nginx

`benchmarks/video/origin.py` sends the requests of HLS players through a real nginx 1.22, as fast as it answers. Its manager enforces `max_size` only every 10 s, which is most of such a run.
So the table of keys is the bound, and a few bytes stand for a segment. It held 1 to 20% more segments than the memory asked for, and its players keep all that they have fetched. Both favour nginx.
The model's LRU had given 52%, 40% and 27%.

| The whole trace, and a fiftieth of the segments. Convoy is simulated | 36 GB | 144 GB | 576 GB |
|---|---|---|---|
| Settled night: Convoy, nginx | 29.4%, 51.6% | 24.1%, 39.7% | 17.2%, 27.1% |
| Convoy over nginx | 0.57 | 0.61 | 0.63 |
| The rush | 0.67 | 0.66 | 0.74 |
| The ordinary evening, on three edges | 0.83 | 0.79 | 0.72 |

| A twentieth of the night, 900 to 1,200 s, and a fifth of the segments | 1.8 GB | 7.2 GB | 28.8 GB |
|---|---|---|---|
| nginx | 73.3% | 66.0% | 53.5% |
| Convoy, simulated | 52.7% | 46.3% | 38.3% |
| Convoy, real processes with small frames | 52.6% | 46.0% | 36.7% |
| Real, over nginx | 0.72 | 0.70 | 0.69 |

**The aim was 0.65 on one machine, and that is missed.** With the same catalogue and a twentieth of the viewers, merging leaves 63% where it left 39%.

**Those three real runs are counts, and no more.** They shared twelve cores with a load of over 30. Edges and players stalled for up to 1.3 s, and each run broke the rate, start and resume promises thousands of times, though never the order.
They refused 658, 12,733 and 26,819 requests, and the third had a sixth fewer playing. The first 220 s of the middle one, on two reserved cores, had no violation, where the crowded run had over 3,000.

## Saving slots too

In `experiments/inherited_slots`, streams of one group share a slot while the frames between them are pinned. The slot serves whichever is foremost.
The ends of such a chain can drift apart by 6.7% of what is left of the lecture, so a chain forms only if the memory could pin that much too. Other blocks use that room meanwhile.

| Simulated: release night to 1,500 s, nine edges, 144 GB | Peak slots, with the largest edge's followers in reserve | Origin streams from 900 s |
|---|---|---|
| Every stream keeps its slot | 43,139 | 24.6% |
| Gaps of up to 40 s | 28,906 | 24.6% |
| Gaps of up to 120 s | 26,647 | 24.6% |
| The same, with no room kept for drifting | 25,602 | 24.6% |

So it wins, by 38% of the slots. It is not in the edge, as the simulator has no full servers and cannot show that the rule degrades nobody. These are unsolved:

- A lone viewer who halts is promised a slot, as they have just freed one. A follower has freed none.
- A stream server's loss frees one slot for a chain, whose leader and first follower then each ask for one.
- Servers and the director must keep a reserve for the followers of the largest edge or zone, of which they hear nothing.
- No server vouches for a follower's recording, or counts its seconds.
- A chain was cut 226 times for a gap that had doubled, and twice for a hole. The first can wait for a slot, and the second cannot.
