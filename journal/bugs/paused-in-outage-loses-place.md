# A pause before a viewing's first acknowledgement was not saved

**State:** fixed. Since [kept places](../kept-places.md), a pause that cannot be ordered is kept behind the stored place, and `replaces` is gone

**Cost:** the protocol gains two optional fields, `version` and `replaces`. An earlier edge or player ignores them, and behaves as before

Found by an independent tester (a model). With no quorum, a student started at another moment, played and paused. The store kept
their earlier place, and the player spoke of another device. No acknowledged place was lost.

**Cause.** The rule lets a viewing displace a save that it has played after. The only proof of that was to be playing when the ticket came.

**Fix.** Having heard of the save before playing is a proof too. Edges name the stored save by a `version`, and a player that has stopped
sends the last one that it played after as `replaces`. The edge renews the ticket over exactly that save. The web player names only
a place that it would not have had to ask about.

Naming the frame would have needed no new field from the edge. But another device may save the same frame later, above all the lecture's end.

**What no rule can mend.** A page may open, play and pause within one outage, and so never hear of the stored place. Take two histories: in one
that place was saved yesterday, and in the other by a phone that reached the store after the pause. With no clock the page and its edge get the same
messages in both, and the second forbids the save. The place was never offered either. So the player offers it, and saves at the next play.

**Tests.** "replaces the place that was on offer" in `web/test/consent.test.ts` was the expected failure, and three beside it show what must stay.
`Saving.AStoppedViewingReplacesTheSaveThatItNamesAndNoLaterOneOfTheSameFrame` and `Failures.APauseReplacesOnlyASaveThatThePlayerHasPlayedAfter` cover the
edge and the C++ player. Both models have the step, and `spin` catches the planted bug `REPLACE_WHAT_WAS_HEARD_IN_A_PAUSE`.
