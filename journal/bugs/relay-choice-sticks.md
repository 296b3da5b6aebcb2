# A cut-off edge can ask the same useless relay for ever

**State:** open
**Cost:** none

An independent tester (a model) found it, in trying the latest fixes. One replica was dead, and one of two stream servers could not relay.

**Cause.** `Caller::try_detour` has one counter for all replicas, which retry in step. Each needs its own.

**Fix.** None yet, and none was tried.

**Test.** None in the project yet.
