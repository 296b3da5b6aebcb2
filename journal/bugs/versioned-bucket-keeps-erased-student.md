# In a bucket with versions, an erased student's viewings stayed readable

**State:** fixed

**Cost:** such a bucket keeps no history of `viewings/` and `figures/`. Under Object Lock `erase` fails until the locks end

An independent tester (a model) found it. `erase` exited with 0, and the summary could still be read by its version.

**Cause.** Convoy only overwrote and deleted by key.

**Fix.** An erasure ends by deleting every earlier version under `viewings/` and `figures/`, and fails with the reason if it cannot. Studios also do so each hour, which keeps that short, and makes summaries expire in such a bucket too. A version goes only if the same listing shows a later one.

**Tests.** `test_an_erasure_deletes_earlier_versions_or_says_that_they_stay` fails without the fix.
