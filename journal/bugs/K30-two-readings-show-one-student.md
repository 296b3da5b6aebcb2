# Two readings of the figures show one student's viewing

**State:** open
**Cost:** none

An independent tester (a model) found it, and wrote this account. No fix has been tried.

**Trigger.** A teacher reads the figures before and after one student watches.

**Expected.** No change for fewer than five.

**Got.** The difference is that student's viewing.

**Runs.** 3 of 3. The control passes: five watch in between.

**Cause.** The least of five holds for totals, and not for their changes (journal/viewings.md).

**How ordinary.** Plain use.

**Test.** `tests/open_bugs/cluster/K30-two-readings-show-one-student`, which is expected to fail.
