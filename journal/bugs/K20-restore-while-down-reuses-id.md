# A restore with the cluster down reused an id

**State:** fixed

**Cost:** `lectures restored` needs a running node. A write with no node and no node's disk needs `--not-restored`

**Found by** an independent tester (a model), on the real programs. The command ran while the cluster was down, and the first ingest after its start got a used id.

**Cause.** The command took silence for "no ids are known", and its generation made nodes forget theirs.

**Fix.** Nodes keep the highest id on their disks, and every ingest asks for it. The command refuses if no node answers.

A command that gets no answer reads the memories of those nodes whose `data` folders are on its machine. They also stop an edit that would reopen a lecture.

With no such folder the command has the backup and the settings alone, which are the same whether or not a lecture was added after the backup. It used to go on. It now refuses, unless the operator says that the library was not restored.
Edges and stream servers no longer start without a `data` folder.

**Test.** `test_no_id_is_used_again_before_or_after_any_restore` and `test_a_stopped_clusters_disks_keep_its_ids_and_closings` in `tests/library/test_own_library.py`.
Also `test_nothing_is_written_where_no_node_answers_or_has_its_disk` there, and `Operations.ANodeThatCannotWorkSaysWhy`.
