# A look at one moment took "Watched" from a finished lecture

**State:** fixed

**Cost:** one more field in the answer of `/places`

Found by an independent tester (a model). After a second at a search's result, the lecture was under Continue watching.

**Cause.** The store keeps both places, but `/places` told only the latest.

**Fix.** `/places` also gives `furthest` where another kept place is further on, and a lecture is watched if either is at its end. Watching it again from the start replaces the place at the end, so its progress shows again.

**Test.** `web/test/browser/screens.test.ts`, "a finished lecture stays watched after a look at one of its moments".
