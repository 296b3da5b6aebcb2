# With multicast, an edge that was cut off from its viewers kept their slots

**State:** fixed

**Cost:** Each multicast listener gets about three beats a second by TCP

Found by an independent tester (a model). With few slots free, nine victims had no frame for 18 s.

**Cause.** An edge knows that it cannot reach a viewer by bytes that stay unacknowledged. A listener was sent none.

**Fix.** Listeners get the beats that anybody gets who is owed frames. Sending them only while slots are short was rejected: the first beat after a long silence would make a whole class look out of reach.

**Test.** `Multicast.AnEdgeThatIsCutOffFromItsListenersFreesTheirSlots`. It failed before the fix. The script and its control exit 0.
