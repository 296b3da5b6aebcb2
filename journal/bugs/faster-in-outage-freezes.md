# Choosing a faster speed in a silent outage froze the picture for over 4 s

**State:** fixed in the web player for a lecture that is playing; open otherwise

**Cost:** A faster speed that is granted after 420 ms takes one more request.

Found by an independent tester (a model). With every edge frozen and 9 s in the buffer, `>` stopped the picture for 4.1 to 4.4 s.
An earlier fix of this round had brought it.

**Cause.** A faster speed must be granted first, and the screen was held until the answer or `GIVE_UP_MS`.

**Fix.** Once a frame is owed, the old speed plays on while the booking waits (`Viewing.playMeanwhile`). A late grant begins where
the screen has got to. Dropping the booking at that time was considered and rejected: a slow link could then never go faster.

**Tests.** In `web/test/speed.test.ts`, the tests of no answer and of a late grant failed before the fix, with gaps of 4165 and
2180 ms. They first measured 505 ms after it, as a gap begins up to a frame before the action, and now allow for that frame.

**Left open**, by reading, and with no test. The C++ player has the same bug (`books_until` is `kNever` for a faster speed). In the
web player, a resume or a seek that carries a speed not yet granted still waits for the answer.
