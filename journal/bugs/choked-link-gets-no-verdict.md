# An edge whose link has collapsed gives no verdict while its viewers wait for their saves

**State:** fixed in simulation. No real link was tried
**Cost:** none found

Found by `Shortage.ALoneEdgeWhoseLinkCollapsesShedsUntilTheRestFit`, once a save to the store had doubled in size with [rows](../rows.md).

**Cause.** A verdict needed the frames that flow to fall further behind. Behind a backlog of seconds nearly all viewers dial anew, and get no frames until their saves are answered.
The few frames that were left got through, so the edge measured afresh each second. Saves that timed out were repeated at once, and took a third of the link. One verdict came after 12 s.

**Fix.** While the flow is under 40% of what it was, and the backlog is deeper than 920 ms, that depth says how far behind the edge is.

| | The test fails, of 40 shifts of its three seeds |
|---|---|
| 0.6.0 | 8 |
| With rows | 24 |
| Not kept: no save is sent behind one that has timed out and is still on its way | 28 |
| With the fix | 0 |

**A fault of the simulator** showed beside it. `GoingBack` with a halved link failed in 38 of 40 shifts, and in none on 0.6.0. The simulator charged a link for the data of a connection that was refused, which TCP never sends.
With two dead replicas that was 8% of the link, twice as much as before, and an order to a stream server waited too long behind it. It now charges only the dial, and no shift fails.
