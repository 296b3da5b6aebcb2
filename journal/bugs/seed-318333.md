# A play gets no answer in time while the only listed edge is deaf

**State:** fixed
**Cost:** none

Seed 318333 found it. A new viewer's request was refused after 594 ms.

**Cause.** From the record, not from a trace of the player: one of two edges had restarted while no director could list it, and the other went deaf for a second. A request waits up to 4 s for a silent edge when it has no other to ask, and tells the viewer nothing meanwhile.

**Fix.** A page's route that would name one edge alone also names the last edge to fail. We had thought of saying "unreachable" after 470 ms, but that is no answer, and the checker rightly counts it as none.
An edge that has never been on the map cannot be named.

**Test.** `Coincidences.APlayFindsAnEdgeThatIsBackUnlistedWhileTheOnlyListedOneIsDeaf`.
