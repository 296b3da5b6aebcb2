# A press that was over a day old saved after an erasure

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in [the fix for offline presses](offline-player-undoes-erasure.md). Play was pressed offline, the device slept for 25 emulated hours while playing, and the student was erased meanwhile. It then saved again.

**Cause.** A player sends no `pressed_ms` of over a day, and a claim without one gets a ticket, as other people's players may never send it.

**Fix.** Both players then send `pressed_s`, which edges of 0.5.0 ignore. They would refuse a larger `pressed_ms`, and "over a day" would not do for an erasure that is two days old. A page of 0.5.0 still says nothing, until it is reloaded.

**Tests.** `Saving.APressThatIsDaysOldGetsATicketOnlyIfItCameAfterTheErasure`, `Failures.APressThatIsOverADayOldIsDatedInSeconds`, and "a press from before a sleep of over a day is dated in seconds" in `web/test/places.test.ts`.
