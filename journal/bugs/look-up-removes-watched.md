# A look at one moment takes "Watched" from a finished lecture

**State:** partly fixed

**Cost:** `viewing` in the answer of `/places`

Found by an independent tester (a model). After a second at a search's result, the lecture is under Continue watching.

**Cause.** The course's page goes by the latest place, which is also where the player goes on.

**First attempt.** Counting a lecture as watched if any kept place is at its end was tried and undone, as it hid real progress ([one](look-at-end-marks-watched.md), [two](watched-again-stays-watched.md)). All three histories leave the same record: a latest place in the middle, and an older one at the end. To tell them apart, a place must also store how much its viewing has played.

[The notes of replaced places](retried-pause-revives-place.md) do not help, as a look replaces nothing. A place has no spare bytes, and 0.5.0 refuses a longer one, so an upgrade could not roll.
A viewing's id could carry the moment at which a link began it. That was not built.

**Fix in one browser.** The course's page remembers each viewing that a link began in a watched lecture. While the latest place is that viewing's, and within two minutes of the moment, the lecture stays watched. The student's other browsers still offer it under Continue watching.

**Test.** `web/test/browser/screens.test.ts`, "a finished lecture stays watched after a look at one of its moments, until it is continued". The next, of another browser, is expected to fail.
