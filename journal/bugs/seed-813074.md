# A distant start is late if a slow edge admits it and is cut off before the first frame

**State:** fixed
**Cost:** none

Seed 813074 found it at c475f0f. A change of speed, made before the play had an answer, took 509 ms at a round trip of about 100 ms.

**Cause.** The edge read the saved position and opened a stream, and its `admitted` came at 168 ms. It was cut off 2 ms later, before its first frame arrived. The player waited 200 ms for that frame, and the other edge needed 141 ms.

`EdgeWatch::first_frame_hedge` counts from the admission, and takes that to have come one round trip after the action.

**Fix.** In both players the first frame gets half of what is left of the action's time, less a handshake, and 150 ms at most. Leaving the rival only 50 ms to work gave 501 ms in the test.
A viewer whose path is merely slow doubts a sound edge sooner. We did not measure how often.

**Tests.** `ALateAdmission.AStartIsOnTimeIfASlowEdgeAdmitsItAndIsCutOff`, and the scenario "a late admission leaves less time for its first frame".
