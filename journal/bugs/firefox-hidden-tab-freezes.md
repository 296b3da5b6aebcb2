# In Firefox a lecture stood still for 1.6 s when its tab was hidden

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in trying the latest fixes. [The fix for a busy laptop](busy-laptop-plays-on-in-pause.md) caused it.

**Cause.** The player took a display that is refreshed for one that is watched. Firefox goes on refreshing a hidden page, or a frame that is scrolled away, at long intervals. The painter
then seemed to lose ground, and the playhead waited for it.

The same guess made a second mistake, which the tester saw by reading. For 1.5 s after a tab was hidden, a pause by media key went back to the last picture, before what had been heard.

**Fix.** The page says whether the picture is in a visible window. If it is not, nothing waits for it or goes back to it.

**Tests.** "a frame that is scrolled away plays on with no stall" in `web/test/browser/frames.test.ts` failed in Firefox before the fix. In `web/test/viewing.test.ts`, so do "a hidden display
that is refreshed once a second …" and "a pause just after the tab was hidden …". No real media key was pressed. The script and its control exit 0.
