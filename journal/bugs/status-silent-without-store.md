# `convoy status` showed no trouble while no edge reached the store

**State:** fixed
**Cost:** none

An independent tester (a model) found it. Every save failed, and `troubles` was empty. The dashboard also showed "Resume fine" with no quorum and no viewers.

**Cause.** Shards were judged by the replicas' reports alone. The dashboard judged Resume by the count of failed saves alone.

**Fix.** A shard that no reporting edge reaches is a trouble. The status has a field `saving`, and the dashboard marks Resume when it is false.

**Test.** `ClusterHealth.AShardThatNoEdgeReachesIsTrouble`. It failed with the fix taken out. The dashboard's test, "resume is not fine while the store cannot save", was not run without the fix.

Since [K12](K12.md), stream servers pass on the saves of an edge that is cut off, so the script's cut stops no save and it gives no result. A copy that cuts the stream servers off too exits 0, and so does its control. Nobody independent has checked that yet.
