# The zones' outlook takes an unfinished growth for a shard of five

**State:** fixed

**Cost:** none

Found by an independent tester (a model). One of three replicas was dead during `grow`, which then waits before its last step. `status` called the loss of another's zone survived, and that loss ended the quorum.

**Cause.** While a shard has newcomers, a quorum also needs two of the old three. The director and the alert knew only a majority of the voters.

**Fix.** A replica says that it is a newcomer, to the director and as `convoy_newcomer`. The outlook, the troubles of `status` and `ConvoyShardWithoutQuorum` count the old replicas too.

**Tests.** `ThreeZones.AShardThatIsStillGrowingNeedsTwoOfItsOldReplicas`, `ClusterHealth.AGrowingShardNeedsTwoOfItsOldReplicas` and a case of `tests/shipping/alerts_test.yml` fail without the fix. `Growing.NewcomersSaySoUntilItHasEnded` checks the replica's word.
