# An edge with another library closed lectures on the other edges

**State:** partly fixed

**Cost:** new fields between nodes. Putting another library in place needs `lectures restored`

**Found by** an independent tester (a model), on the real programs. An edge ran for seconds with a trial library. The others then refused the lecture with the same id.

**Cause.** Editions did not name their library.

**Fix.** They do, and a node reads no library but the cluster's. Two libraries that were both begun by 0.5.0 or earlier cannot be told apart. See [the design](../the-clusters-library.md).

**Why that stays.** Nothing in an old library is both its own and in all its copies and backups. A name that is given now is missing from those, so a library without one must still be taken.
The first recording's digest would tell most libraries apart, but not a trial with the same file, nor lectures of 0.2.0, which have none. It also changes when a lecture is removed or vouched for,
and a node that misjudged it would refuse its own library. So that was not built. The harm is a lecture that is refused until `lectures restored` hides it and it is released again.

**Test.** `EditionsTest.OnlyAnOperatorPutsAnotherLibraryInTheClustersPlace`, and `test_an_edge_with_another_library_serves_and_closes_nothing` in `tests/library/test_own_library.py`.
`OwnLibraryTest.KnownBugOneOldLibraryClosesAnothersLecture` shows what is left.
