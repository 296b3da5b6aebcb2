# A device that began to play offline before an erasure saved again after it

**State:** fixed
**Cost:** if the erasure is dated by a clock that is ahead, a press whose answer is held up across that date must be made again

An independent tester (a model) found it. Play was pressed 4 s before `erase`, with the network down. When it returned, the student had a place again.

**Cause.** Every claim got a ticket above the erasure. Only a pause was judged by its `pressed_ms`.

**Fix.** A claim whose press is known to be older than the erasure is answered as that pause is.

**Test.** `Saving.APressThatWasMadeOfflineBeforeAnErasureGetsNoTicket`, and `AnErasureByAClockThatIsAheadHoldsUpNoPress` as its guard.
