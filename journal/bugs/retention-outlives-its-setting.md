# A corrected retention period stayed in force, and defeated `restore`

**State:** fixed
**Cost:** none

Found by an independent tester (a model). After `retention_days = 3` was corrected to 300 by a rolling restart, `restore` brought back nothing, and did not say why.

**Cause.** Each restarted replica took the highest cut-off of its peers, which never fell.

**Fix.** The cut-off stays between the lowest and the highest that the three want. Following the lowest at once would have let one slow clock offer expired places again.
`restore` counts what it left out as too old.

**Test.** `RetentionPeriod.ALongerOneTakesEffectOnceAllThreeHaveRestarted`, which fails with the bound taken out. The script and its control exit 0.
