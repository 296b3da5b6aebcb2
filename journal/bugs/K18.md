# K18: a node shed a second time on 0.3 s of measurement

**State:** fixed

**Cost:** none

Found by a full-size run. One edge's room fell to 400 for 15 minutes.

**Cause.** Trouble that had lasted counted as proof, although its measurement had just begun afresh.

**Fix.** A verdict of lasting trouble needs a whole second of measurement.

**Test.** `Room.ShedsASecondTimeOnlyByAWholeSecondOfMeasurement`, which fails on the old code.
