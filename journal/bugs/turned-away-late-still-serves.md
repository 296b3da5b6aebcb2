# An edge that was turned away after it had a map served on

**State:** fixed
**Cost:** none

An independent tester (a model) found it. [The first fix](turned-away-edge-serves.md) covered only a rejection within 4 s of the start. An old machine that woke beside its successor admitted students for good, unseen by `status`.

**Cause.** A rejection cleared the remembered map, and not the one in use.

**Fix.** A node that is turned away is unready and drains, until a director accepts it.

**Test.** `Restarts.AnEdgeThatIsTurnedAwayLateDrainsUntilItsNameIsFree`, which failed without the fix.

The script and its control exit 0.
