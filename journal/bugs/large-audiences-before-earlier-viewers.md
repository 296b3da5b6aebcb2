# When slots are lost, the newest viewers are not the first to go

**State:** open
**Cost:** none

Found by an independent reader of the documents (a model). The promise lets the newest go first. When victims outnumber the free slots, large audiences get theirs first.

**Cause.** It is by design: one slot for a class of 3,000 leaves far fewer students waiting than one for a lone viewer who came a minute earlier.

**Fix.** None. A strict order by age would stop more screens, and would also have to take slots from viewers whom the failure never touched.

**Test.** `KnownBug.AnEarlierViewerWhoIsAloneLosesTheSlotToANewerClass` is expected to fail.
