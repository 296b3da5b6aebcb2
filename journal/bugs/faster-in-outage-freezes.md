# Choosing a faster speed in a silent outage froze the picture for over 4 s

**State:** fixed
**Cost:** A faster speed that is granted after 420 ms takes one more request, or two if it came with a resume or a seek. A resume that is not admitted in 420 ms goes on in the buffer's rendition.

Found by an independent tester (a model). With every edge frozen and 9 s in the buffer, `>` stopped the picture for 4.1 to 4.4 s.
An earlier fix of this round had brought it.

**Cause.** A faster speed must be granted first, and the screen was held until the answer or `GIVE_UP_MS`.

**Fix.** Once a frame is owed, the old speed plays on while the booking waits (`playMeanwhile`, in both players). A late grant begins where
the screen has got to. Dropping the booking at that time was considered and rejected: a slow link could then never go faster.

The first fix covered only the web player, and only a lecture that was playing. A resume or a seek is now made at the old speed, which leaves a plain change of speed.
The web player's resume from a sharper paused picture had the same mistake at any speed, and stood for 4.2 s.

The C++ player tells its checker of each speed that the screen takes, so the frames in between are judged at the old one.

**Tests.** `tests/scenarios/speed.txt`, for both players, and `web/test/speed.test.ts`. Before the fixes they measured gaps of 2.2 to 5.4 s.
