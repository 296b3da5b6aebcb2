# A look at one moment takes "Watched" from a finished lecture

**State:** open

**Cost:** none

Found by an independent tester (a model). After a second at a search's result, the lecture is under Continue watching.

**Cause.** The course's page goes by the latest place, which is also where the player goes on.

**Fix.** None. Counting a lecture as watched if any kept place is at its end was tried and undone, as it hid real progress ([one](look-at-end-marks-watched.md), [two](watched-again-stays-watched.md)). All three histories leave the same record: a latest place in the middle, and an older one at the end. To tell them apart, a place must also store how much its viewing has played.

**Test.** `web/test/browser/screens.test.ts`, "expected to fail: a finished lecture stays watched after a look at one of its moments".
