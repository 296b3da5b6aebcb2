# A stream server's brief silence was answered with `no_slot`

**State:** fixed

**Cost:** none

Found by an independent tester (a model), by reading, and shown by a test. It was not run on real processes.

**Cause.** A request that ran out of time on a silent server, which the edge had not given up yet, was taken for a lack of slots. That answer also ends the player's tries at other edges.

**Fix.** The answer is `edge_full`, with no `short_of`.

**Test.** `Admitting.AServersBriefSilenceIsNoLackOfSlots` fails without the fix.
