# One slow look-up kept an edge from its own cluster

**State:** fixed

**Cost:** A name whose look-up takes over 50 ms is dialled at its last address until the answer comes.

Found by an independent tester (a model). While look-ups of the platform's name timed out, saves got `no_quorum` for 7.8 s.

**Cause.** Asio looks up one name at a time, and an answer older than 5 s was not used until a new look-up ended.

**Fix.** Each name has a thread of its own for its look-up, and dials wait 50 ms at most if there is an earlier answer. A loop no
longer waits for a look-up as it ends.

**Tests.** `Names.ASlowOneDelaysNoOther` and `Names.TheLastAnswerHoldsWhileANewOneIsSlow` need the new constructor, so they were
not run against the old code. The script exited 0 with this fix alone.

With the later fixes in place, each script and its control exited 0.
