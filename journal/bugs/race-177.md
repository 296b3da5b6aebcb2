# Clocks that step back can misorder two places behind the first

**State:** open

**Cost:** two places are listed in the wrong order. Both are offered, and the first is right

Race 177 with steps of the clocks showed it. All clocks went back by 2 s, so the stored places were dated in the future. Two viewings then saved 150 ms apart, and the later was listed below the earlier.

**Cause.** A save is dated after the places that it follows, but not after one whose time lies between its own arrival and its answer, as that seems to have come since. Here the clock passed the other place's time during a slow write.

**Fix.** None. Going by the other save's clock instead [was tried](../strict-judges.md), and let a slow save push out a later one.

**Test.** `Ownership.KnownBugClocksThatStepBack…` runs that race in place of the sweep, and allows only this symptom.
It is skipped in builds by Clang, where that seed takes another course and passes. We did not trace why.
