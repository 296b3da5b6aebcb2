# A cut-off edge could ask the same useless relay for ever

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in trying the latest fixes. One replica was dead, and one of two stream servers could not relay.

**Cause.** `Caller::try_detour` had one counter for all replicas, which retry in step.

**Fix.** Each link remembers the relays that it has asked, and asks every other before any again.

**Test.** `Relays.OneThatWorksIsFoundBesideOneThatDoesNotAndADeadReplica`.
