# A place that a trim had cut off hid the student's later place

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in a fix that no release had. A student watched to 0:33, the teacher trimmed the lecture to begin at 0:40, and she watched on to 1:00. The course's page showed no progress, and opened at 0:40 again.

**Cause.** Her later place was a glance. The edge and the player chose the latest place that is none, and only then found it cut off.

**Fix.** If that place is cut off, both go by the latest. They do not look for an older one that is within the cut, which would take back a student whose lecture has lost its end.

**Test.** `Saving.APlaceThatATrimHasCutOffHidesNoLaterGlance`, and "but not from one that a trim has cut off" in `web/test/sitting.test.ts`.
