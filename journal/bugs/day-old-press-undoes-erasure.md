# A press that was over a day old saved after an erasure

**State:** open
**Cost:** none

An independent tester (a model) found it, in [the fix for offline presses](offline-player-undoes-erasure.md). Play was pressed offline, the device slept for 25 emulated hours while playing, and the student was erased meanwhile. It then saved again.

**Cause.** A player sends no `pressed_ms` of over a day, and a claim without one gets a ticket, as other people's players may never send it.

**No fix was tried.** The player could drop so old a claim, but then the place of a student who was never erased would go second. The protocol would need a way to say "over a day".

**Test.** `Saving.KnownBugAPressFromOverADayBeforeAnErasureGetsATicket`.
