# Two screens of one account that start together count as one pass

**State:** fixed for screens that start on one edge

**Cost:** none

Found by an independent tester (a model). Two screens of one account started one lecture at one frame together, and their edge was killed in a full cluster. One went on, and the other was refused as a newcomer.

**Cause.** A pass is known by the millisecond of its first admission, and all who wait for one stream are admitted at one moment. The successor took the second screen for a second use of the first one's pass.

**Fix.** An edge never gives two passes of one student the same first time: the later gets the next free millisecond. Shedding tells viewings apart by the same time, so that is mended too.

**What is left.** Two different edges could admit one student to one lecture in the same millisecond, and both viewings then meet on a full edge. No shared stream brings those two moments together. A random number in the pass would end that too, but old and new edges would void each other's passes during an upgrade.

**Test.** `ScreensOfOneAccount.ThatStartedTogetherAllRecoverOnAFullEdge` fails without the fix.
