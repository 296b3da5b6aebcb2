# Of two tabs that open one link together, one is told that it has been used

**State:** fixed

**Cost:** none

Found by a test: "one link opens in two tabs" failed once.

**Cause.** By reading: the tab that lost asked the others once, before the winner had its own answer and was listening.

**Fix.** It asks again throughout its two seconds.

**Test.** "a second tab asks again if the first was not yet listening", in `web/test/browser/tabs.test.ts`.
