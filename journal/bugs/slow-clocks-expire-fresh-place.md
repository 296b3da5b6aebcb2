# A place that was saved under slow clocks expired at the next look

**State:** fixed

Found by an independent tester (a model), on a real cluster. With retention on, most clocks went back 400 days for a few seconds.

**Cause.** A row expired by the edge's date, while the replicas corrected only the record's.

**Fix.** Each row has the day that a replica gives it, in two bytes.

**Tests.** `Rows.APlaceThatWasSavedUnderSlowClocksExpiresByTheReplicasDay`.
