# One costly second closed a lightly loaded machine for fifteen

**State:** fixed
**Cost:** none found

An independent tester (a model) saw it [once](../testing-long-messages.md): a young cluster refused about 390 newcomers with `edge_full` between its seconds 8 and 16.
[The audit](../audit-checked.md) then had up to 1,251 such refusals in 8 of 12 scenarios, some on cores that were a third busy.

**Cause.** [A machine's budget](../machine-budget.md) left out earlier rounds with a light load, and of four rounds or fewer it took the lowest estimate.
The nodes' start is a costly round with no viewer, so it gave the highest price: room for 201 viewers, where the next rounds gave about 1,600.
That ruled from the eighth round, when the budget begins, until it left the window of fifteen. A later peak on a light machine would do the same.

**Fix.** Every round counts, but a light one for no more than any heavy one after it. So it still keeps no door open for a herd, and four light rounds outvote a peak.

**Wrong guess.** We first counted only the light rounds since the last heavy one. One more heavy round then brought the start's estimate back, and 85 were refused.

**Test.** `MachineBudgets.ForgetOneCostlySecondOfALightMachine` fails without the fix, and with that first attempt.
