# In Firefox a lecture in another site's frame stands for 1.6 s when it is hidden or scrolled away

**State:** open
**Cost:** none

Found by an independent tester (a model). It showed in 5 of 5 runs. 3915fcf does not have it.

**Cause.** The frame's IntersectionObserver does not report the change, so playback waits for a display that gets no refresh.

**Fix.** None was tried, for lack of time. It has no test.
