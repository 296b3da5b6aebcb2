# A pause in a stall of the store stayed behind an older place if the student then left

**State:** fixed
**Cost:** none

An independent tester (a model) found it. While the store was frozen for 5 s, a student played from a link, paused, and left the page. Both places were kept, but "continue" began at the old one.

**Cause.** Since [pauses have an age](earlier-pause-overtakes-later-device.md), only a ticket's answer limited how long one had been on its way, and a closed page gives none.

**Fix.** The edge has a second limit. A connection's first save was written after its admission, and the difference in `pressed_ms` tells how much later the pause's save was. A pause that is later than the first place even by that count needs no ticket. The players are unchanged.

**Limits of that.** The count leaves out the time from the admission to that first save, and a save inside a `play` has no such limit. If the page closes and the count proves nothing, its pause is kept in second place.

**Why the rest has no fix at the edge.** A phone is admitted, a laptop saves a second later, and a second after that the phone's only save arrives, a pause with the age 0.
It was either written just now, or at the admission and held up. The edge has had the same bytes at the same times, and the page is gone. Putting it first would bring back
[the opposite bug](earlier-pause-overtakes-later-device.md). No memory in the record helps, as it is the save's own time that is unknown, and a student's clock cannot be trusted for that.
Both places are kept.

**Second fix.** So the players have changed. An admission has a stamp of the store's clock, and each save returns it with its age, which tells when the save was written. A player that sends neither keeps the limits above.

**Tests.** `Saving.AClosedPagesOnlySaveIsDatedByItsStamp`, `Saving.APauseGoesFirstThoughItsPageAnswersNoTicket` and `Saving.APauseWithNoTicketCountsFromTheAdmissionAndTheTimePlayedSince`.
