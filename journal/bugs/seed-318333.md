# A play gets no answer in time while the only listed edge is deaf

**State:** open
**Cost:** none

Seed 318333 found it. A new viewer's request was refused after 594 ms.

**Cause.** From the record, not from a trace of the player: one of two edges had restarted while no director could list it, and the other went deaf for a second. A request waits up to 4 s for a silent edge when it has no other to ask, and tells the viewer nothing meanwhile.

**Fix.** None was tried. The player could say "unreachable" after 470 ms and go on listening, but a distant viewer's slow start would then read as a refusal too.

**Test.** `KnownBug.APlayGetsNoAnswerInTimeWhileTheOnlyListedEdgeIsDeaf` is expected to fail.
