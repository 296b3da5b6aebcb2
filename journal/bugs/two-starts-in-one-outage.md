# Of two devices that started in one outage, the earlier press could go first

**State:** fixed

Found by the seeded races, and listed as a limit.

**Cause.** Each claim showed that its device had played since the other's save, so the last to arrive won.

**Fix.** A claim does not overtake a first place that is still playing and was pressed later.

**Tests.** `Saving.OfTwoThatStartInOneOutageAndPlayOnTheLaterPressGoesFirst`.
