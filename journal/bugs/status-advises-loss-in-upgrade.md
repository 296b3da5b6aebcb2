# During an upgrade, `positions status` advised `accept-loss`

**State:** fixed

**Cost:** none

Found by an independent tester (a model). With replicas that awaited `raise-format`, it said that the shard had "new disks that cannot catch up". The advised command gave up after 20 s, and lost nothing. No release had the bug.

**Cause.** Such a replica is no source for others, like one with an empty disk.

**Fix.** While a replica awaits the format, a shard with no quorum is said to wait for that.

**Test.** `FormatGate.StatusDoesNotTakeItForALossOfDisks`.
