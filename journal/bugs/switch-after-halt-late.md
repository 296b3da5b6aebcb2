# A `seek` with `switching` after a `halt` started 720 ms late

**State:** fixed

**Cost:** none

Found by an independent tester (a model). The player had reported one late frame, halted, and sought forwards with `switching`.

**Cause.** The brake was kept for any request with that flag, though nothing was flowing, and its old hold covered every later frame.

**Fix.** The flag is cleared on arrival unless the viewer is on a stream, so every later step sees an ordinary seek.

**Test.** `Renditions.ASwitchWithNothingFlowingIsAnOrdinarySeek`. It failed before the fix. The script and its control exit 0.
