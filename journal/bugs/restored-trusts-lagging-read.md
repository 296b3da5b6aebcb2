# `lectures restored` reopened a closed lecture if one read lagged

**State:** fixed
**Cost:** the command writes each closed lecture's description once more, a byte longer

An independent tester (a model) found it, on the real programs. A release was put off after the backup, and reads lagged by 2 s behind the restore. The command named nothing, and a student played the lecture.

**Cause.** One read, which still showed the closed edition, decided that the lecture needed no hiding. A lagging 404 did the same.

**Fix.** A read that leaves a lecture alone is confirmed by a conditional write of the same description, with one more line break: identical bytes could not be told from a lagging read. A 404 is confirmed by a listing. The command reads again for some seconds, and then fails before it begins a generation.

A description that both reads and listings missed still counted as absent from the backup, and played when it appeared.
Now [nodes keep its closing](../the-clusters-library.md#closings-are-never-forgotten), and refuse it until the command is run again.

**Test.** `test_a_restore_opens_nothing_though_reads_lag` and `test_a_restore_opens_no_lecture_that_listings_miss_too` in `tests/library/test_own_library.py`.
