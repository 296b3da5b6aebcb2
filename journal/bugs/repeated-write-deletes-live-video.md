# A write that a gateway repeated made `replace` delete its new video

**State:** fixed

**Cost:** such a failure may leave unused files

**Found by** an independent tester (a model), on the real programs. The description was written, its repeat got 412, and the reads after it lagged. The command deleted the files that the description named.

**Cause.** A 412 with an unchanged read counted as proof that nothing was written.

**Fix.** That outcome is now unknown. And once a write has been sent, no failure deletes its files, unless the lecture was removed.

**Test.** `test_a_write_that_a_gateway_repeats_keeps_its_files_though_reads_lag` in `tests/library/test_own_library.py`.
