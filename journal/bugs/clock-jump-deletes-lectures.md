# One studio's wrong date deleted lectures and uploads

**State:** fixed
**Cost:** time for which no studio runs delays deletions; new objects under `waits/`

An independent tester (a model) found it. A studio ran for 3 s with its clock eight days ahead, and a lecture that had just been removed was gone for good.

**Cause.** The sweeps compared stored dates with one wall clock.

**Fix.** Only time that has really passed since a sweep first saw the thing counts, also for summaries. See [the design](../deleting-needs-proof.md).

**Test.** `SweepTest.ARemovedLectureAndItsOriginalGoAfterAWeekWhateverAnyClockSays`, `MendingASlowClockShortensNoWeek` and `ViewingArchiveTest.SummariesExpireWhenTheirDaysHaveReallyPassed`.
