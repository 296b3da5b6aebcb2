# A stream server that could not relay delayed the move from one that crashed

**State:** fixed
**Cost:** none

Found by an independent tester (a model). The edge and one of three servers were cut off from the store. When another crashed, its viewers lost the rate or were sent back.

**Cause.** A link that kept asking the useless relay was still in its pause, and then chose it again as the least loaded.

**Fix.** A relay's close ends the pause. A silent link asks a relay that carries a link before one that was asked and carries none.

**Test.** `Relays.OneThatCannotRelayDoesNotDelayTheMoveFromOneThatCrashes`.
