# In Firefox a lecture in another site's frame stands for 1.6 s when it is hidden or scrolled away

**State:** fixed
**Cost:** A display that is in sight, but gets under two refreshes a second while the page runs, is no longer waited for.

Found by an independent tester (a model). It showed in 5 of 5 runs. 3915fcf does not have it.

**Cause.** The frame's IntersectionObserver does not report the change, so playback waits for a display that gets no refresh.

**Fix.** The player also judges by the refreshes themselves. One that has not come after the page has run for 0.5 s is held back, and nothing waits for
that display until one comes promptly. Time in which the page was busy does not count, or a slow laptop would skip frames.

**Test.** "so does one that is told nothing, and only seldom refreshed" in `web/test/browser/frames.test.ts`. It slows the refreshes itself, as a Firefox under a test's control does not.
