# Twelve viewers had 7.6% too many frames

**State:** partly fixed
**Cost:** The edge that takes over after a long burst makes one gap of up to 920 ms at the socket, 10 s later

Found by seed 719281 of the simulation, at 3915fcf.

Victims of one edge recovered on a second, which was then cut off for 1.2 s. When it came back it
sent a second of frames at once and let them go, and a third edge went on from there.

**Cause.** Players left messages that were past mending out of their holds, so the third edge knew nothing of the burst's first frames.

**Fix.** Holds name every message.

The window that begins with the burst's last frame was then 5.2% slow by pace, as holds end a round trip late. Taking a guessed round trip off them would risk too many frames at every handover, and was not done.
That window spans the second edge's failure, which the promise excuses. The checker took the failure for spent, as it had begun over 1 s before its frames arrived. For a while it counted any brief fault from its end, for too few frames only.
The promises give no such excuse, so it is gone, and that window is `KnownBug.TheWindowAfterABurstFromASuccessorIsTooSlow`. With nine frames a message it was 7.1% slow. With twelve, the tests allow anything under 9%, where they allowed under 8%. No other scenario needed the excuse.

**Test.** `Coincidences.ABurstFromASuccessorOverfillsNoWindowAtTheNextEdge` had the same 7.6% before the fix. `tests/scenarios/rate.txt` holds both players to it.
