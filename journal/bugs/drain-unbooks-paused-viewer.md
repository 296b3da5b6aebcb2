# A drain took a paused viewer's booking away

**State:** fixed

**Cost:** A paused viewer's move can now be refused for want of room

Found by an independent tester (a model). Newcomers filled the new edge, and the moved viewer's resume was refused.

**Cause.** A request for no frames booked nothing, and that is how a paused viewer moves.

**Fix.** A handover with a good pass is owed, and takes a place, whether or not it wants frames. A connection for saving alone still takes none.

**Test.** `Admitting.APausedViewerWhoIsHandedOverStaysBooked`. It failed before the fix. The script and its control exit 0.
