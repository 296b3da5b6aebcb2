# K13: the audit's `burst` refuses plays while over 6% of the slots are free

**State:** open

**Cost:** none

Found by the audit. It showed in two runs, and not in two later ones.

**Cause.** Unknown. [Slots that stayed kept](restarting-edge-keeps-slots-reserved.md) and [false alarms about links](longer-route-closes-edge.md) both refused plays with slots free, but neither is shown to be this.

**Fix.** None tried.

**Test.** None shows it.
