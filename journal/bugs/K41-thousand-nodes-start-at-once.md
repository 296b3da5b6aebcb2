# 1,000 nodes that start at once on four cores form no cluster

**State:** open
**Cost:** none

K41, which [the benchmark of idle nodes](../sleeping-links.md#what-went-wrong) met in two runs of two. It starts 20 nodes at a time since.

It still shows at 5760d7eb. In one run of that benchmark's cluster with no waves, neither director answered with a node that was up in 150 s, and two of five sampled edges became ready.

**Cause.** The store and the directors get no more of a core than any other process. A profile suggests that edges which miss the store keep the cores full, by dialling relays and witnesses. No fix was tried.

**Test.** None. The real run fills four cores for minutes, and its outcome depends on their speed. In the simulation each host has a core to itself, so no node can take another's time. Slowing the store there by hand would assume the cause, and would go on failing after a fix.
