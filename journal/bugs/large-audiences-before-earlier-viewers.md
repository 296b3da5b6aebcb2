# When slots are lost, the newest viewers are not the first to go

**State:** open
**Cost:** none

Found by an independent reader of the documents (a model). The promise lets the newest go first. When victims outnumber the free slots, large audiences get theirs first.

**Cause.** It is by design: one slot for a class of 3,000 leaves far fewer students waiting than one for a lone viewer who came a minute earlier.

**Fix.** None. A strict order by age would stop more screens, and would also have to take slots from viewers whom the failure never touched.
Ranking only the victims by age was tried, with a wait that shrinks with the stream's age in place of its audience. In the test, the earlier victims left out fell from 20 of 24 to 4, and the newer ones rose from none of 64 to all. So the promise still broke, and 68 screens stopped instead of 20. Taking the rest from others breaks the promise that somebody else's crash breaks no run,
and the one that large audiences come first. The strict order was not built, so this is a choice between promises and no proof.

**Test.** `KnownBug.AnEarlierViewerWhoIsAloneLosesTheSlotToANewerClass` is expected to fail. It allows only those late recoveries. Everybody plays again once the servers are back, and no place is lost.
