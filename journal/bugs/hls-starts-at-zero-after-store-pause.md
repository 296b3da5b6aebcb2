# HLS took an unanswered look-up for "no place"

**State:** fixed

**Cost:** while the store has no quorum, HLS waits unless the student chooses the beginning

Found by an independent tester (a model). The store had no quorum while the page loaded. Later, with a healthy store, Play began at 0:00 and not at 0:42.

**Cause.** The fallback took the session's position, which is 0 when the store has not answered, and never asked again.

**Fix.** `Session.knownPlace` is absent in that case. `PlainPlayer` then asks until it is answered, says so, and offers to start from the beginning, as the usual player does.

**Test.** `web/test/browser/fallback.test.ts`, "it waits for a place that the store could not tell at first".
