# An edge called itself sound after a freeze, and its victim went on unsaved

**State:** fixed

**Cost:** an idle edge wakes at least every 300 ms, where it was 600

Seed 9705121 found it, one of 17,869. An edge froze for 744 ms just as the store lost its quorum. Its player doubted it, and its save failed.
The edge said that it was `sound`, so the player took the silence for its own network's, and went on 14 frames past its acknowledged position.

**Cause.** `Witnesses` sees a stall by how late it is called, and allows 300 ms. While the store answered, it asked for no call for up to 600 ms. So a stall of up to 900 ms passed unseen, and a player doubts after 700.

**Fix.** It asks for a call at least every 300 ms, so it sees every stall of over 600 ms.

**Test.** `Witnessing.NoEdgeCallsItselfSoundAfterAStallAsTheStoreFails` fails without the fix.
