# One pacer for an edge's link

**The problem.** A class stopped merging once its copies of a key frame took 20 ms of the link. 2,000 viewers of real slides, with key frames of up to 53 kB, on two edges of 1 Gbit/s, took 1.45 times the simulated streams.

**The design.** One ledger holds the link's debt of lead-ins and key frames. Starts are refused above 265 ms. A class stops merging only where its key frames meet 265 ms of the link's unbooked rate.
One queue sends small audiences' frames, then lead-ins, then the rest of a class.

Each figure is one run of 90 s on three cores of a shared machine. The versions differ, so they are no repeats. *Shaped* is behind a token bucket with a queue of 50 ms, which dropped nothing.

| Design | Streams, over the simulator's | Shaped |
|---|---|---|
| No link rate; and with a ceiling that splits the audience as the link does | 1.06; 1.01 | |
| Classes of 20 ms, as before | 1.45 | 1.46, with TLS |
| Classes of 66 ms | 1.14 | |
| No limit on a class | 1.22 | |
| The pacer, gathering up to 200 ms | 1.07 | 1.17, with TLS |
| The pacer, gathering less as key frames fill the link | 1.23 | 1.23 |

No run broke the rate. Both with TLS had late starts and refusals in the herd: 142 and 153 without the pacer, 426 and 159 with it. We did not trace that.
In the run that we traced, seven streams were classes, and the director moved dozens of small ones between the edges in the measured span. So the target of 1.08 is **missed**, perhaps by placement.

**What failed.**

- A fixed 200 ms broke the pace in 1 of 24 simulated patterns on a full 50 Mbit/s, as small streams drift over a class's moment. A limit that falls with the load broke it in none.
- A class whose batch fills the link must keep short messages, or a fall back from multicast loses the rate.
- A standing lag for each viewer was dropped on paper. Two classes that drift through each other's moment push their last viewers back at up to 6.7%, and a handover needs a viewer within 160 ms of their stream.

**Two tests failed at first.** A class that left its buffers in a full cluster took every slot in groups of three, and the last 24 got none. A group now has at least its part of those who wait, by the free slots.
The other, on a link that is slower than stated, passed once [jammed links](jammed-links.md) were mended.

## The final rule

The same 2,000 viewers, with a stated rate. No unshaped run broke a promise or refused a student. Other jobs may have shared the cores of the first four rows.

| Build | Streams, over the simulator's |
|---|---|
| Before | 1.32 |
| The pacer: seed 1 twice, and seed 2 | 1.27, 1.15, 1.24 |
| The pacer on 10 Gbit/s, where no class is limited | 1.05 |
| The pacer with that day's other changes to merging: seeds 1 and 2 | 1.08, 1.16 |
| As it landed: seed 1 twice | 1.22, 1.21 |
| Shaped, with TLS: before, and as it landed | 1.51, 1.31 |

Neither shaped run broke the rate. In the herd the first had 79 late answers and 134 refusals, and the second 52 and 46. The shaper dropped no packet before, and 83 of 5.2 million with the pacer.

**The target of 1.08 is missed.** It allows 7 streams beyond the simulator's 85. In the runs of the fourth row the herd stayed in 6 and 8 classes of at most 430 viewers, where two edges without links need 2.
The rest seems to be placement: the edges are nine tenths full for newcomers, and the streams of those who skipped were handed from one to the other, 25 at a time, and went unsteered for 6.5 s.
Classes of 500 might save two streams. We did not try that, as their last viewers would have next to no margin for their own network.

**Not built.** A key frame could leave in its own message, as far ahead as a batch's last frame does. On paper that hides 160 ms of a class's wait.

## Where the extra streams came from

Each edge logged its streams' phases and audiences every 5 s, in nine runs. The simulator has about 90 streams.

1. **The director undid its own placement.** It deals the empty bands round a herd to both edges, and its next tidying joined them, as they held few viewers. Those have a stream each.
   Where the heavier edge got them, it was heavy 30 s later, and 70 to 100 viewers moved back. Each time both edges held streams in the same phases, and the moved ones went unsteered.
2. **The herd stays in 6 to 9 classes**, where edges with no link need 2 or 3. Two that do not fit together stop, so a class averages two thirds of its limit.
3. **The simulator leaves lead-ins out.** In one run the servers sent about 3 streams more than the edges held. We left the yardstick as it is.

| Design | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Before | 1.11, 1.06, 1.17 | 1.14 | 1.05 |
| A seek from another edge may take the reserve | 1.14, 1.05 | 1.21 | 1.17 |
| **While a herd lasts, bands of different owners are not joined** | 1.03, 1.02 | 1.12 | 1.08 |

Each had two cores, but the first had three. None broke a promise or refused a student. The simulator follows the new rule too, which moved its figure by +1%, 0 and −2%.
On `premiere` at a scale of 0.3 and eight edges, the rule changes no streams, and handovers fall from 651 to 404 (simulated).
Giving joined bands to the lighter edge cost 0.5% more there, and we did not run it for real. `experiments/herd_bands` has both losers.

**Our wrong guess** was that the owner refused seeks at its newcomer level. It did, but admitting them only made it heavy sooner.

**The target is still missed on one seed of three.** Classes and lead-ins alone take about 8%. Two ways to larger classes were dropped on paper.
An early key frame reaches a class's last viewers 400 ms after its stamp, and the web player chooses its rendition by that lateness. Classes that share one source would feed one stream from another's frames.
