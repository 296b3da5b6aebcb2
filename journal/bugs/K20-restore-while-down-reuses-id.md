# A restore with the cluster down reused an id

**State:** partly fixed

**Cost:** `lectures restored` needs a running node

**Found by** an independent tester (a model), on the real programs. The command ran while the cluster was down, and the first ingest after its start got a used id.

**Cause.** The command took silence for "no ids are known", and its generation made nodes forget theirs.

**Fix.** Nodes keep the highest id on their disks, and every ingest asks for it. The command refuses if no node answers.

A command that gets no answer reads the memories of those nodes whose `data` folders are on its machine. They also stop an edit that would reopen a lecture.

**Left.** An ingest into the restored library while every node is stopped, on a machine with no such folder, or with one that is neither in the settings nor [a unit's](packaged-nodes-disks-are-not-heeded.md).
The command then has the backup and the settings alone, which are the same whether or not a lecture was added after the backup. To refuse would forbid every ingest
into a stopped cluster, which earlier releases allow. Ids that are taken from the clock would rest on that clock.

**Test.** `test_no_id_is_used_again_before_or_after_any_restore` and `test_a_stopped_clusters_disks_keep_its_ids_and_closings` in `tests/library/test_own_library.py`.
`test_known_bug_an_id_is_used_again_where_no_node_answers_or_has_its_disk` shows what is left.
