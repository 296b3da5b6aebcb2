# After 500 edits, a restore reused ids

**State:** fixed

**Cost:** none

**Found by** an independent tester (a model), on the real programs. A take-over of 520 lectures came between an ingest and a restore. The next ingest got the lost lecture's id.

**Cause.** The highest id was worked out from the last 500 editions.

**Fix.** That of [the second restore](second-restore-reuses-ids.md).

**Test.** `EditionsTest.TheHighestIdOutlastsAnyNumberOfEditsAndGenerations`.
