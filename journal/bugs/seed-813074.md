# A distant start is late if a slow edge admits it and is cut off before the first frame

**State:** open
**Cost:** none

Seed 813074 found it at c475f0f. A change of speed, made before the play had an answer, took 509 ms at a round trip of about 100 ms.

**Cause.** The edge read the saved position and opened a stream, and its `admitted` came at 168 ms. It was cut off 2 ms later, before its first frame arrived. The player waited 200 ms for that frame, and the other edge needed 141 ms.

`EdgeWatch::first_frame_hedge` counts from the admission, and takes that to have come one round trip after the action.

**Fix.** None was tried. The wait could end by the action's own deadline. But a viewer whose path is merely slow would then doubt a sound edge sooner, and both players would have to change. As in [800194](seed-800194.md), the cut must fall between two messages that leave together.

**Test.** `KnownBugOfALateAdmission.AStartIsLateIfASlowEdgeAdmitsItAndIsCutOff` is expected to fail.
