# A drained edge that was cut off counted as having confirmed

**State:** fixed

**Cost:** while a drained or stopped edge's machine is off, closings are unconfirmed until it is forgotten

**Found by** an independent tester (a model), on the real programs. A removal exited 0, and that edge still gave out the MP4 file.

**Cause.** The director took a silent edge that was draining for one that had stopped.

**Fix.** It names every edge that has not confirmed, and the command knocks at each.

**Test.** `EditionsTest.ADrainedEdgeThatFallsSilentHasNotConfirmed`.
