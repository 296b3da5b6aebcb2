# After an outage, an earlier pause goes before the device that played last

**State:** fixed
**Cost:** `paused_ms` and `stamp` in `save`, in place of the unreleased `follows`. A place that is stored late has the time of its pause, from which it also expires once it is not the first

An independent tester (a model) showed it. While the store is down, a student pauses on a phone and then on a laptop, which is offline as the store returns. Both places are kept, but the phone's is first.

**Cause,** by reading. The phone's pause may overtake the first place that it knew of, the laptop's old one. The laptop is paused, so it takes no ticket, and never knew of the phone's new place.

0.5.0 lacks that rule, and gets the opposite case wrong. The two cases differ only in which pause came first, and no message tells either device of the other's, so only time can order them.

**Fix.** Both players say how long ago they paused, by their own timers, and the edge dates the place by that. A pause that has lost its claim overtakes an older first place. It must first answer a ticket, and counts from when that was given, so a delay on the way makes it no younger. The web player includes the time that the device slept.

**Wrong turns.** A save inside a recovery lost its `pressed_ms`, and a place that moved up took the time of the store's restart, so the script still failed twice. And `ownership_test` showed an edge with a fast clock putting old pauses first, so a pause is now judged by the earliest time that any edge can have.

**Limits.** If nearly all the replicas' clocks step between the two saves, the pauses may go either way. If they are closer than a round trip, or than the clocks differ, the first to be stored stays first. Both are kept.
The store of `ownership_test` and the `spin` model name no such time, so neither covers this way of overtaking: their rule counts each resend as a later save.

**Tests.** `Saving.OfTwoPausesInAnOutageTheLaterGoesFirstWhicheverIsStoredFirst`, `Saving.APauseThatWasHeldUpOvertakesNoLaterSave`, and "a pause within an outage says how old it is" in `web/test/places.test.ts`.
