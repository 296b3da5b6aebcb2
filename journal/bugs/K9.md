# With one replica dead, a second that restarts never serves

**State:** mended by [five replicas](../five-replicas.md). It stays a limit of three
**Cost:** availability

Known from the manual. C is dead and B restarts, so the shard saves nothing until C returns or is replaced with `--accept-loss`.

## Why B cannot go on with A alone

The store promises both of these:

1. Any two replicas that have kept running and can be reached are a quorum, whatever has become of the third.
2. One disk may come back old or empty, and nothing tells it from a sound one.

Take two histories. In both, C falls silent, A and B serve for any length of time, and A is then cut off for a moment. B crashes, and restarts with the files
that it had when that cut began.

- In the first, C is dead and nobody saved during the cut. B's disk is up to date.
- In the second, C was only cut off, and was in reach of B and an edge during A's cut. By 1 they acknowledged a save. C is then cut off again, and B's disk is an old one, as 2 allows.

A and B hold the same bytes and hear the same messages in both. If they answer in the first, they answer in the second, with a place older than an acknowledged one.
So no rule mends this for a crash, and keeps 1 and 2.

## What would narrow it

| Option | Its flaw |
|---|---|
| Trust a disk that looks sound | It gives up 2, and so right answers |
| A and B agree to shut a silent C out, and A copies all that B holds | It gives up 1: if A dies as C returns, B and C have no quorum |
| The same, only when C's address refuses calls | Sound, and C would most likely need both peers anyway. It does nothing for a machine that is off |
| On an orderly stop, B stops voting and waits until A holds all that it does | Sound. It does nothing for a crash |

The last two are new protocols for part of the cases. The last [was built, and taken out again](K44-restart-beside-dead-replica-stops-saving.md).

**Test.** `FiveReplicas.AShardWithADeadReplicaSavesOnWhenASecondRestartsUnlessItHasOnlyThree`.
