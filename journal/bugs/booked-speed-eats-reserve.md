# Speeding up from the buffer used up the edges' reserve

**State:** fixed

**Cost:** An edge that is full for newcomers refuses more actions that play from the buffer, as it does those that do not. A player with a pass may ask up to four edges of a full cluster

Found by an independent tester (a model). 36 players skipped back and chose speed 2. None was refused, and when an edge died 15 screens stood still for good.

**Cause.** A booking with a pass was owed at the edge, so it could fill the whole link.

**Fix.** [A booking is new demand](booking-mints-pass.md). Three more holes came to light:

| Hole | Now |
|---|---|
| A class that sped up at one moment all passed the check before any of them was booked | A higher rate is checked again when its slot is sure |
| A speed chosen in a pause was asked for at once, as owed | [The resume asks for it](old-player-speed-stalls.md) |
| A full edge told a viewer whose place was on another that the whole cluster was full | It does not say `everywhere` to them |

**Test.** Both tests of `SpeedingUpTogether` and `Admitting.AFullEdgeSendsABookingBackToTheEdgeThatHoldsItsPlace` fail without the fix. The script and its control exit 0.
