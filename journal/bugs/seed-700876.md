# A first frame after 563 ms

**State:** fixed
**Cost:** A start that finds no slot is refused, where it could have joined a stream whose server has been quiet for 120 ms

Found by seed 700876 of the simulation, at 3915fcf.

An edge that was cut off from its stream servers admitted a play after 261 ms, over TLS at an 80 ms round
trip. It then said `interrupted` and `edge_stalled` before any frame. The second edge answered 244 ms later.

**Cause,** from the seed's events and the code. The edge had lost some servers and so had no slot. It put the viewer on a stream that was about to pass, though its server was as silent as the others. The admission made the player drop the rival that it had dialled.

**Fix.** A start joins only a stream whose server both speaks and listens.

**Test.** `Admitting.AStartWithNoSlotJoinsNoStreamWhoseServerIsOutOfTouch`. It failed before the fix.
