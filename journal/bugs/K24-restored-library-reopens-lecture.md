# `lectures restored` reopened closed lectures in silence

**State:** fixed

**Cost:** a lecture that was closed since the backup must be released again, also if it was then deleted. Speed: 11 bytes for each lecture that was ever closed go into every node's greeting and memory, and into each writer's question. The command reads every description

**Found by** an independent tester (a model), on the real programs. A release was put off after the backup. After the restore, students played the lecture.

**Cause.** A generation made nodes forget every closing.

**Fix.** The command first hides and names each such lecture. One that was deleted is named, and comes back, as that is how an operator undoes a deletion. See [the design](../the-clusters-library.md).

That left closings from before the last generation, or the last 500, which no node knew. Now [nodes keep every lecture's last](../the-clusters-library.md#closings-are-never-forgotten).

**Test.** `test_a_restore_opens_nothing_that_was_hidden_since_the_backup`, `test_a_second_restore_of_an_older_backup_opens_nothing` and
`test_a_restore_opens_nothing_after_any_number_of_closings` in `tests/library/test_own_library.py`. `EditionsTest.AClosingOutlastsGenerationsRestartsAndAnyNumberOfOthers`.
