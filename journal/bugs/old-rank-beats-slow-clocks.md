# After a loss of data under slow clocks, an earlier press of Play goes first

**State:** open. Release 0.6.0 kept the order
**Cost:** the order of two places. Both are offered

An independent reader (a model) filed it from a test that had been loosened. The store goes back to old disks, and every clock goes back an hour. A phone then presses Play and saves.
A laptop that has played on since before the loss saves next, with no press, and goes first.

**Cause.** A rank is a date, and a player returns its rank so that a loss of data does not cost it the lead. The laptop's is from before the clocks went back.
A player of 0.6.0 returns none, so it gives way. But after any loss, on a new connection, it stays behind a place that it had overtaken, until its next press.

**Test.** `WentBack.KnownBugItsRankBeatsASaveMadeSinceUnderSlowClocks`.
