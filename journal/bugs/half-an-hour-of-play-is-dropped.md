# After 128 skips, unbroken play counted for nothing

**State:** fixed

Found by an independent tester (a model), on a real cluster. A student skimmed 130 stretches and then played the whole lecture. It was not watched.

**Cause.** Of too many runs the shortest was dropped, and each save's new run was the shortest.

**Fix.** No run is dropped. Beyond 1,024 the smallest gaps are closed, which counts a little that was not played.

**Tests.** `Rows.NoPlayIsDroppedHoweverScattered`, `Rows.OfTooManyRunsTheSmallestGapsAreClosed`.
