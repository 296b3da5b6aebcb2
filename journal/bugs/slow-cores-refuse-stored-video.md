# An edge on slow cores refuses stored video that a faster one carries

**State:** open

**Cost:** none

[Three runs of 10,000 viewers on four slow cores](../full-writes.md#10000-viewers-on-four-cores) met up to 2,481 refusals, while the edge took 58 to 65% of its cores.

**Cause.** The edge is full. We ran `benchmarks/video/run.py` once with 1,800 viewers on one core of a busy machine, and read the edge's counters every 2.5 s.
All 1,528 answers of `edge_full` were for want of processor time, and began when it had booked 90% of its room. It took 59% of the core then, like the larger runs.
The room is 80% of the processor, and a lone edge keeps a tenth of that, so newcomers get 72% of what the edge could have had. As the price of its work settled, its room rose from 1,654 viewers to about 1,900, and it let more in.
A refused player asks again, so the count says little: at most about 200 students were waiting.

**Not traced.** The gap between 59 and 72%. The gauge leaves out time that the host and other programs take, which would fit, but we did not measure that apart.
That run also had 3,100 rate violations, around a moment when the edge gave up its only stream server, which shared three cores with the players. The run on four cores was not repeated.

**Test.** None of its own. `Overload.TwiceTheEdgesRoomGetsQuickRefusals` checks the refusals of a full edge.
