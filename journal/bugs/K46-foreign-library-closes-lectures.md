# An edge with another library closed lectures on the other edges

**State:** partly fixed

**Cost:** new fields between nodes. Putting another library in place needs `lectures restored`

**Found by** an independent tester (a model), on the real programs. An edge ran for seconds with a trial library. The others then refused the lecture with the same id.

**Cause.** Editions did not name their library.

**Fix.** They do, and a node reads no library but the cluster's. Two libraries that were both begun by 0.5.0 or earlier cannot be told apart. See [the design](../the-clusters-library.md).

**Test.** `EditionsTest.OnlyAnOperatorPutsAnotherLibraryInTheClustersPlace`, and `test_an_edge_with_another_library_serves_and_closes_nothing` in `tests/library/test_own_library.py`.
