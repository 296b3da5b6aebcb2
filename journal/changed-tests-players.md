# Tests of the players that changed with rows

| Old | New | Why |
|---|---|---|
| `web/test/support/store.ts` gave a ticket to every claim with an old epoch | It orders saves by their stamps, and gives a ticket when those leave doubt | The edge does so now |
| `places.test.ts`, "a pause within an outage is kept, and no other device is blamed" | The other device saves after the pause. A new test has it save before, and expects the pause first | The old model of the store never let a pause overtake, though edges did |
| `saving.test.ts`, "a ticket that comes after a pause is not used" | The other device saves while the claim is on its way | A claim that is later than the first place needs no ticket |
| `places.test.ts` and `failures_test.cpp`: a claim that needs a ticket is `awaited` | Only the last save is | A claim is dated, so waiting to be gathered costs it nothing |
| The same two: a press of over a day is sent as `pressed_s` | It is sent as `pressed_ms` | That may have any length |
| `failures.test.ts`: a recovery's save has the epoch 3 | It makes no claim | The epoch is now 0 until an erasure. `played.txt` checks that one is kept |
| `failures_test.cpp`: a play at frame 100 sends `from` | A viewing that continues at 100 does. `played.txt` checks that a link does not | A link could otherwise never be a glance |
| `course.test.ts` and `screens.test.ts` finished a lecture with the End key | They play it through | A jump no longer makes it watched |
| `course.test.ts` played a lecture whole, stepped back, and expected it under *Continue watching* | It plays the last 40% | The whole is watched, and stays so |
| `screens.test.ts`: a look leaves *Watched* "until it is continued", and an expected failure for other browsers | It stays watched, on every device | Only an erasure, retention or a new recording takes it away |
| `place.test.ts`: ten reloads, and a place that was passed | The page's saves tell of a minute's play | These are rules for places that are no glances |
| `fallback.test.ts`: a paused return asks until it can save, and two tests that awaited that save | The return waits until HLS has saved, and the store is then read | HLS saves by itself |
| `fallback.test.ts`: the two of erasures | They erase after the first save, and read the store at the end | The same |
