# A page of 0.6.0 that played through the upgrade did not get Watched

**State:** fixed

Found by an independent tester (a model), on a real cluster. Saving paused for 25 s, which was over a tenth of the lecture.

**Cause.** For a player that sends no runs, at most 10 s between two saves counted as played.

**Fix.** A longer way counts if the earlier save was no pause, and the time fits play at an offered speed.

**Tests.** `Rows.SuchAPlayerHasPlayedThroughAnOutageUnlessItHadPaused`.
