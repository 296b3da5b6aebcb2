# The retry of an edit that was made reported a conflict

**State:** fixed

**Cost:** none

**Found by** an independent tester (a model), on the real programs. The answer to a `PATCH` was lost, and the same request at another studio got 409.

**Cause.** A revision cannot tell one's own edit from another's.

**Fix.** It need not. A request with an old revision succeeds if the lecture is already as it asks, since it then undoes nothing. It is still written, as only a conditional write
proves that the read did not lag. That holds for captions too. A repeated take-over still gets 409, as no lecture is left for it to name.

**Test.** `test_a_request_whose_answer_was_lost_can_be_repeated` in `tests/library/test_own_library.py`.
