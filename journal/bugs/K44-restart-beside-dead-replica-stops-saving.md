# With one of three replicas dead, an orderly restart of another stopped the shard

**State:** a limit of three replicas, as [for a crash](K9.md). Five outlast it
**Cost:** saves stop until the dead one is back or replaced

An independent tester (a model) found it. One replica was killed. Another got SIGTERM and started again on its sound disk, and "continue" was still refused after 30 s.

**Cause.** The one that restarted could not know that its disk still had the writes which it shared only with the dead one.

**What 0.6.0 did.** At SIGTERM the replica stopped voting, and one serving peer, its *heir*, copied all that it held. The next start then needed only that peer.
[The first attempt lost saves](stale-heir-loses-saves.md), and [the second could serve an old layout](isolated-heir-serves-old-layout.md). So heirs are gone.

**Test.** `FiveReplicas.AShardWithADeadReplicaSavesOnWhenASecondRestartsUnlessItHasOnlyThree`.
