# A student who had once been erased saved nothing, if their first save came with a recovery

**State:** fixed
**Cost:** none

An independent tester (a model) found it, for 3 of 16 students whose edge was killed just after they pressed Play. It came with [the fix for offline presses](offline-player-undoes-erasure.md), and was never released.

**Cause.** A save inside a `play` may have been on its way for any time, so the edge gave its press a huge age. `precedes_erasure` took that for proof.

**Fix.** It goes by the age that the player stated, which is the least that can be true. Otherwise the save gets a ticket.

**Test.** `Saving.AFirstSaveThatComesWithARecoveryIsRefusedOnlyIfItsPressWasBeforeTheErasure`.

**A bug of the fix.** It first rounded that age down to seconds, so another tester's presses in the second before an erasure saved again, 6 times in 12. `Saving.APressJustBeforeAnErasureGetsNoTicketThoughItComesWithARecovery` shows that.
