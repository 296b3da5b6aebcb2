# 1,000 nodes that start at once on four cores form no cluster

**State:** open
**Cost:** none

K41, which [the benchmark of idle nodes](../sleeping-links.md#what-went-wrong) met in two runs of two. It starts 20 nodes at a time since.

At 5760d7eb we started that benchmark's cluster once with no waves, on four cores of a busy machine. For 150 s neither director reported a node as up, and only two of five sampled edges became ready.
But in waves, on four cores too, the first 20 edges were not all ready within the benchmark's minute. So that run does not show that starting at once is the trigger: four such cores may be too few either way.

**Cause.** The store and the directors get no more of a core than any other process. A profile suggests that edges which miss the store keep the cores full, by dialling relays and witnesses. No fix was tried.

**Test.** None. The real run fills four cores for minutes, and its outcome depends on their speed. In the simulation each host has a core to itself, so no node can take another's time. Slowing the store there by hand would assume the cause, and would go on failing after a fix.
