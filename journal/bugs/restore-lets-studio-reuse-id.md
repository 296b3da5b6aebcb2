# During a restore a studio reused an id

**State:** fixed

**Cost:** one question to the director for each new id

**Found by** an independent tester (a model), on the real programs. An upload that was converted before `lectures restored` got the id of a lost lecture, whose tokens then played it.

**Cause.** `claim_id` read only the library.

**Fix.** It also asks the cluster for the highest id. See [the design](../the-clusters-library.md).

**Test.** `test_no_id_is_used_again_before_or_after_any_restore` in `tests/library/test_own_library.py`.
