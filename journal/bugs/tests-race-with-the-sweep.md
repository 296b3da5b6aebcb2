# Two tests of the library raced with a studio's sweep

**State:** fixed

**Cost:** none

`test_a_studio_finishes_a_deletion_that_broke_off` failed once on an idle machine. A reading of the other tests (by a model) found `test_a_start_and_an_edit_cost_what_changed`. Each fails every time if it waits 11 s, and so meets a sweep, before it looks.

**Cause.** In the first, the cluster's own studio finished the deletion, past the test's faulty way to the bucket. The second counts requests, and did not know that each sweep also lists `pieces/`.

**Fix.** The first freezes the cluster's studio, so the restarted one must do the work. The second leaves out the sweep's listings of `pieces/` and `visits/`, as it did the others. Both pass with that wait.
