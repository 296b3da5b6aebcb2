# After a power cut, one slow clock brought expired places back

**State:** fixed
**Cost:** one more field in a replica's state, written once a day

Found by an independent tester (a model). Places had expired and were not yet swept. All three replicas restarted, one with its clock in the past, and the places were offered again.

**Cause.** The cut-off lived only in memory, and fell to the lowest that any replica wanted.

**Fix.** Each replica keeps the cut-off on disk. It counts once both peers are heard, and no further than one of the three wants, so a longer period still begins when all three have it.

**Test.** `RetentionPeriod.OneSlowClockRevivesNothingWhenAllThreeRestart`.
