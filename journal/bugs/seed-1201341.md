# A player leaves an edge that has just woken and admitted it

**State:** fixed
**Cost:** none

Seed 1201341 found it. With no quorum, a viewer went back to their acknowledged place, although their edge was well again.

**Cause.** A save had reached the edge while it was frozen. Its 2.5 s ran out just after the edge had admitted a resume, and before the store's answer.

**Fix.** An admission starts that wait anew, as it always did in the web player.

**Test.** The scenario "an edge that admits a seek gets its time for an earlier save anew".
