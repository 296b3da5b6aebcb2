# While any edge kept restarting, another failure's slots stayed kept

**State:** fixed

**Cost:** none

Found by an independent tester (a model). An idle cluster refused everyone.

**Cause.** A stream server had one sum and one deadline for all failures, and any dropped link renewed the deadline. An edge's own count had the same form.

**Fix.** `KeptSlots` gives each failure its own 3 s, in both places.

**Test.** `StreamServerTest.KeepsAFailedEdgesSlotsForThreeSecondsWhateverOtherLinksDrop`. It failed before the fix. The script and its control exit 0.
