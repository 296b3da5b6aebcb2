# A place that was pushed out could return, and push out a later one

**State:** fixed in 0.8.0, where [edges decide](../edges-decide.md). The rest of this page is as of 0.7.0

**Cost:** 8 bytes for a row that has been pushed out

Found by an independent tester (a model), in random visits to a real cluster. It needs five viewings of one lecture that are no glances, none of which continued from another, in several browsers.

| Step | The places, by browser |
|---|---|
| Five viewings, in browsers A, B, A, C and D | D, C, A2, B. A1 is pushed out |
| C continues from A2 | C2, D, B, A1 |

C's first place is no longer offered, although this viewing was to replace only the one from which it continued. A press in one of two playing tabs can swap places likewise. So can a restore into a new store, as the place that a second tab saved last is then no longer spared.
The first place is right, four are offered, and `export` still shows the other under `not_offered`.

**Cause.** What to offer was decided among all rows alike, and a row that is pushed out stays until the cap takes it. When a place moves to another browser, another browser has the most.

**Fix.** Each save [notes which places are pushed out](../renewals-and-turns.md), and those give way first. A restore, or a merge with a replica that saw other places, voids the notes. The plain rule then chooses once more, which is a limit.

**Tests.** `FivePlaces.OneThatWasPushedOutDoesNotReturnInsteadOfAnother`, which failed without the fix, two more of that suite, and `tests/model/room.pml`.
