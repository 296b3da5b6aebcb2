# A jump to the end marked a lecture "Watched"

**State:** fixed

**Cost:** `runs` in each save

Found by an independent tester (a model), who played 27 s of 600.

**Cause.** The course's page went by the latest place alone.

**Fix.** That of [look-up-removes-watched](look-up-removes-watched.md). Such a card says "Partly watched", as "0:00 left" would mislead and no word would look like a new lecture.

**Test.** `web/test/browser/screens.test.ts`, "a jump to the end does not make a lecture watched".
