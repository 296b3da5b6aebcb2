# A look at one moment takes "Watched" from a finished lecture

**State:** fixed

**Cost:** `played` and `runs` in each save

Found by an independent tester (a model). After a second at a search's result, the lecture is under Continue watching.

**Cause.** The course's page went by the latest place, which is also where the player goes on.

**First attempt.** Counting a lecture as watched if any kept place is at its end was tried and undone, as it hid real progress ([one](look-at-end-marks-watched.md), [two](watched-again-stays-watched.md)). All three histories leave the same record: a latest place in the middle, and an older one at the end. To tell them apart, a place must also store how much its viewing has played.

**Second attempt.** The course's page remembered each viewing that a link began in a watched lecture. That helped in one browser only, and not when the card itself was pressed.

**Fix.** Each save names the frames that were played, and the store keeps their union. A lecture is watched once that holds nine tenths of it, wherever the latest place is. The page's memory is gone.

**Test.** `web/test/browser/screens.test.ts`, "a finished lecture stays watched when its card is pressed, and after a look, on every device".
