# A store that was founded under a fast clock refused every new link

**State:** fixed
**Cost:** `found` needs clocks that agree within five minutes

An independent tester (a model) found it. The replicas' clocks were two hours fast at `positions found`. New links got `old_link` for two hours, even with the clocks put right.

**Cause.** `found` sets the cut-off for links by the replicas' clocks, and allowed them to be off by a day.

**Fix.** It allows five minutes. Every command that prints a cut-off names one that lies further ahead, and the cure. `accept-loss` and a restore under fast clocks still set such a cut-off, and say so. So does `found` on a machine whose own clock is as fast, but it cannot say so. `status` does not show it.

**Test.** `StoreCommands.NoStoreIsFoundedWhileTheClocksDisagree` and `SignIns.ACutOffThatLiesAheadIsNamed`. Both fail without the fix.
