# After a loss of data under slow clocks, an earlier press of Play goes first

**State:** fixed in 0.8.0, where [edges decide](../edges-decide.md). A returned rank now counts only in a decided write, and not against a place that was saved since the loss. The rest of this page is as of 0.7.0
**Cost:** the order of two places. Both are offered

An independent reader (a model) filed it from a test that had been loosened. The store goes back to old disks, and every clock goes back an hour. A phone then presses Play and saves.
A laptop that has played on since before the loss saves next, with no press, and goes first.

**Cause.** A rank is a date, and a player returns its rank so that a loss of data does not cost it the lead. The laptop's is from before the clocks went back.
A player of 0.6.0 returns none, so it gives way. But after any loss, on a new connection, it stays behind a place that it had overtaken, until its next press.

**Why it stays.** Take a second history: the clocks go back, the phone saves, the laptop presses Play, and the store then loses that press. The record and the laptop's next save are the same as above, and here the laptop should be first.
So no replica can get both right. Ignoring a rank from the future would put a lone device behind an old place after every such loss, which is the commoner case.
Only the time of the loss tells them apart, and an edge learns that from the store's answer, so it would take a second write.

**Test.** `WentBack.KnownBugItsRankBeatsASaveMadeSinceUnderSlowClocks`.
