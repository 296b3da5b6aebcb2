# A replica that woke from a freeze brought back replaced places

**State:** fixed in 0.8.0, where [edges decide](../edges-decide.md). The rest of this page is as of 0.7.0

**Cost:** 8 bytes for each row

Found by an independent tester (a model), in random visits to a real cluster. Two replicas of five were frozen for 2 s, while a student's viewings continued from each other through two edges.
Just after they woke, the places that had been continued from were offered again, in reverse order. Where that made more than four, later ones were pushed out. The first place was right each time.

**Cause.** A woken replica takes each edge's waiting saves in turn, and so not in the order in which they were made. It dates a playing save after every row that it holds.
The merge keeps the later time, and a mark hid only an earlier row. There was a second way: a replica that does not find a viewing's source presumes it no glance, and the row had then played more than its mark saw.

**Fix.** A mark hides a row at its frame unless that was [renewed](../renewals-and-turns.md) since. Presumed play does not count against it.

**The limit.** A viewing has one mark, and the later date wins. A replica that lags can make it at a frame that the viewing has left. Spin found that. Ordering marks by sequence would take 8 more bytes for each.

**Tests.** `Rows.AReplicaThatTakesSavesInAnyOrderBringsNoReplacedPlaceBack` tries 720 orders. It and `AReplicaThatTakesASaveLateBringsNoDroppedRowBack` failed without the fix.
`rows.pml` now checks the rule under lag, and catches the old one as `HIDE_BY_TIME`.
