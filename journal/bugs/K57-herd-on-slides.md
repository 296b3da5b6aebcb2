# A herd on slides takes more streams than simulated, and some start late

**State:** open
**Cost:** none

K57, which [runs of 2,000 viewers of real slides](../link-pacer.md) on two edges of 1 Gbit/s showed. They took 1.02 to 1.12 times the simulator's streams.

**Cause.** A class stops merging where its key frames would take 265 ms of the link, and the simulator has no links. Lead-ins add some more. [Two ways to larger classes](../link-pacer.md#where-the-extra-streams-came-from) were dropped on paper.

**Test.** `KeyFrames.KnownBugKeepAHerdInSeveralStreams`. On 50 Mbit/s, 50 viewers stay in six streams, and merge into one when the link is made faster.

The late starts have no test. They came only with real TLS behind a shaper, and were not traced. In simulation, no first frame of 100 such viewers took over 51 ms.
