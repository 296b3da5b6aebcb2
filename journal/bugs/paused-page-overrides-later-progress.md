# A paused player hid another device's later progress

**State:** fixed

**Cost:** one read of the store when the list is shown beside or after a paused player

Found by an independent tester (a model). A student paused on a laptop and finished on a phone. The laptop's list then said "0:49 left".

**Cause.** `Stage.notePlace` noted the player's position as the latest, however long ago it had been saved.

**Fix.** It does so only while the player plays, or its save is unanswered. Otherwise the store is asked.

**Test.** `web/test/browser/screens.test.ts`, "a paused player does not hide what was watched on another device since".
