# One hung disk deleted an acknowledged place from every replica

**State:** fixed

Found by an independent tester (a model), on a real cluster. While one replica's syncs hung, students reloaded six times. Over 20 of 30 then lost a place.

**Cause.** The replica sorted its queued saves unstably, judged them in that order, saw too many places and capped one. Its peers copied that.

**Fix.** Replicas [only merge](../edges-decide.md), so no order matters.

**Tests.** `RocksDiskTest.OneStudentsQueuedSavesGiveOneResultInAnyOrder`, and the races with hung disks.
