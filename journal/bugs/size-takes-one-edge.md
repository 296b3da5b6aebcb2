# `sim --size` counted streams as if one edge held everybody

**State:** fixed
**Cost:** sizing simulates twice

An independent tester (a model) found it. It gave 19 edges and 9 stream servers for a class of 1,500. That cluster answered the same trace with 1,035 `no_slot`.

**Cause.** Slots were taken from a simulation on `--edges`, by default one. Viewers on different edges share no stream.

**Fix.** It simulates again on the edges that it has sized, each with the room that it found. The tester's class now gets 17 servers, and no refusal.

**Test.** `ClusterNeeds.AClassThatNoEdgeCanHoldTakesAStreamOnEach`. With no second simulation it gets 4 servers, and fails. With one that ignores the edges' room it got 23, and passed, as its limit of 18 forgot the spare fifth.
The limit is now 25, so that fails too. The fix gives 34.
