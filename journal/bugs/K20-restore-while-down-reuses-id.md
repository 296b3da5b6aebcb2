# A restore with the cluster down reused an id

**State:** partly fixed

**Cost:** `lectures restored` needs a running node

**Found by** an independent tester (a model), on the real programs. The command ran while the cluster was down, and the first ingest after its start got a used id.

**Cause.** The command took silence for "no ids are known", and its generation made nodes forget theirs.

**Fix.** Nodes keep the highest id on their disks, and every ingest asks for it. The command refuses if no node answers.

**Left.** An ingest into the restored library while every node is still stopped. Nothing that runs knows of the lost ids, and a library must be fillable before the first start.

**Test.** `test_no_id_is_used_again_before_or_after_any_restore` in `tests/library/test_own_library.py`.
