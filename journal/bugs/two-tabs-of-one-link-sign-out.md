# Two tabs that opened one link together signed each other out

**State:** fixed
**Cost:** none

The browser test "one link opens in two tabs" showed it, about once in 90 runs.

**Cause.** From reading. One tab got 503, and reserved the browser for its student just as the other became the latest. A tab that read back the other's cookie took itself for a frame that is denied cookies,
and wrote a partitioned one too, so two marks stayed for good. And a reservation that landed last ended the sign-in that it was waiting for.

**Fix.** Only a frame writes a partitioned cookie. A reservation of a browser that knew of nobody has a mark of its own, which ends no sign-in of the same student.
One that displaces another student could still cross, if a tab stalls for a whole exchange between reading the cookie and writing it. That signs her out, and lets nobody in.

**Tried, and undone.** A page that had just signed in took back any reservation for its student. Her spent link then revived her sign-in after the next student's, which the same test caught.
Reserving before the exchange made the crossing no rarer: it showed within 38 runs.

**Test.** "a tab's reservation that crosses the other tab's sign-in signs neither out" in `tabs.test.ts`.
