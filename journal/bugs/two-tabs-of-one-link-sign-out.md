# Two tabs that opened one link together signed each other out

**State:** fixed
**Cost:** none

The browser test "one link opens in two tabs" showed it, about once in 90 runs.

**Cause.** From reading. One tab got 503, and reserved the browser for its student just as the other became the latest. A tab that read back the other's cookie took itself for a frame that is denied cookies,
and wrote a partitioned one too, so two marks stayed for good. And a reservation that landed last ended the sign-in that it was waiting for.

**Fix.** Only a frame writes a partitioned cookie. For five seconds after its link has opened, a page takes back a reservation for its own student. Without that limit, a spent link could wake a page that had slept through a Sign out.

**Test.** "a tab's reservation that crosses the other tab's sign-in signs neither out" in `tabs.test.ts`.
