# One pacer for an edge's link

**Built, and not in the product yet.** Two tests fail with it.

**The problem.** A class stops merging once its copies of a key frame take 20 ms of the link. 2,000 viewers of real slides, with key frames of up to 53 kB, on two edges of 1 Gbit/s, took 1.45 times the simulated streams.

**The design.** One ledger holds the link's debt of lead-ins and key frames. Starts are refused above 265 ms. A class stops merging only where its key frames meet 265 ms of the link's unbooked rate.
One queue sends small audiences' frames, then lead-ins, then the rest of a class.

Each figure is one run of 90 s on three cores of a shared machine. The versions differ, so they are no repeats. *Shaped* is behind a token bucket with a queue of 50 ms, which dropped nothing.

| Design | Streams, over the simulator's | Shaped |
|---|---|---|
| No link rate; and with a ceiling that splits the audience as the link does | 1.06; 1.01 | |
| Classes of 20 ms, as in the product | 1.45 | 1.46, with TLS |
| Classes of 66 ms | 1.14 | |
| No limit on a class | 1.22 | |
| The pacer, gathering up to 200 ms | 1.07 | 1.17, with TLS |
| The pacer, gathering less as key frames fill the link | 1.23 | 1.23 |

No run broke the rate. Both with TLS had late starts and refusals in the herd: 142 and 153 without the pacer, 426 and 159 with it. We did not trace that. The final rule for gathering had no real run.
In the run that we traced, seven streams were classes, and the director moved dozens of small ones between the edges in the measured span. So the target of 1.08 is **missed**, perhaps by placement.

**What failed.**

- A fixed 200 ms broke the pace in 1 of 24 simulated patterns on a full 50 Mbit/s, as small streams drift over a class's moment. A limit that falls with the load broke it in none.
- A class whose batch fills the link must keep short messages, or a fall back from multicast loses the rate.
- A standing lag for each viewer was dropped on paper. Two classes that drift through each other's moment push their last viewers back at up to 6.7%, and a handover needs a viewer within 160 ms of their stream.

**Left.** A class that leaves its buffers in a full cluster keeps the pace, but the edge lets 24 go. And on a link that is slower than stated, an edge carried 101 viewers under a ceiling of 90, and shed again after 23 s. Neither cause is known.
