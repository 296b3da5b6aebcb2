# A lecture whose description hung stays unreadable after it is deleted

**State:** open
**Cost:** none

An independent tester (a model) found it, in trying [the fix](lagging-reread-undoes-change.md) that caused it. 3915fcf does not have it. A search with no match gets 503 until the read returns or the node restarts.

**Cause.** `CatalogueScanner::list` keeps the stamp of an entry that the listing lacks, so the reader never looks again.

**Fix.** None yet. The earlier fix stays, as the bug that it mended opened closed lectures.

**Test.** None in the project yet.
