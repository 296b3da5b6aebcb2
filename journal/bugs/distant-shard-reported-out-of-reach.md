# A distant shard is reported out of reach while it saves

**State:** fixed
**Cost:** none

An independent tester (a model) saw it once, with round trips of 450 to 800 ms from every edge to the store. It is the price of [dating a probe by its question](seed-807981.md).

**Cause.** An edge reports a shard as reached if a quorum answered probes that were asked within the last second. It asks every half second, and not while a probe is out.
So with a round trip of about half a second, the last answered question is at times too old.

**Fix.** [Roll calls](../stranded-edges.md#reporting-a-quorum), which overlap.

**Test.** `DistantShard.IsReportedInReachWhileItSaves`, at a round trip of 600 ms.
