# An edge with another library closed lectures on the other edges

**State:** fixed

**Cost:** new fields between nodes. Putting another library in place needs `lectures restored`, and one that 0.5.0 or earlier began needs `lectures begin` once

**Found by** an independent tester (a model), on the real programs. An edge ran for seconds with a trial library. The others then refused the lecture with the same id.

**Cause.** Editions did not name their library.

**Fix.** They do, and a node reads no library but the cluster's. See [the design](../the-clusters-library.md).

**Old libraries.** Nothing in one is both its own and in all its copies and backups, so two could not be told apart. The first recording's digest would not do: a trial may have the same file, and it changes when that lecture is removed.
So [the operator names it](../the-operator-begins.md). Nodes then refuse an unnamed one, and an unnamed backup comes in through `lectures restored`.

**Test.** `EditionsTest.OnlyAnOperatorPutsAnotherLibraryInTheClustersPlace`, and `test_an_edge_with_another_library_serves_and_closes_nothing` in `tests/library/test_own_library.py`.
`OwnLibraryTest.AnOldLibraryThatIsNamedKeepsItsClosingsAndTakesNoOthers`, and `test_an_old_library_is_named_and_its_unnamed_backup_opens_nothing`.
