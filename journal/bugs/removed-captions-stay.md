# Captions that had been removed were tried for ever

**State:** fixed

**Cost:** none

Found by an independent tester (a model). Choosing that language gave "Trying again…", with the old language on the screen.

**Cause.** A 404 counted as any other failure, and the old cues stayed until new ones came.

**Fix.** A 404 makes the player read the description again, which mends the menu and the choice. A change of language clears the
old cues at once.

**Tests.** "captions that were removed under an open page leave its menu" in `web/test/browser/lectures.test.ts` failed before the
fix.
