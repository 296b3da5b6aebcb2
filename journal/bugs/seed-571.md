# An edge that had just been cut off called itself sound

**State:** fixed
**Cost:** none

Seed 571 found it at 6ce20573. An edge was cut off for 0.82 s just as the quorum went. Four viewers recovered elsewhere, the edge told their successor that it was sound, and they went on unsaved.

**Cause.** An edge knew of a cut only if one of its rounds found that it had given up every stream server. This cut ended as it was giving them up, and before its witnesses were missed.

**Fix.** An edge that feeds viewers also counts itself as cut off once it has heard no stream server for as long as makes it deaf.

**Test.** `ABriefCut.IsKnownToItsEdgeThoughItEndsAsTheServersAreGivenUp`. Without the fix, only its look at the edge's own knowledge fails. Its viewers do not meet the seed's timing.
