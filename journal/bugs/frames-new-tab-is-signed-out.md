# A tab that is opened from another site's frame is not signed in

**State:** open
**Cost:** none

An independent tester (a model) found it. A student Ctrl-clicked a lecture in a course page's frame.

**Cause.** A new tab asks its page for the token over a `BroadcastChannel`, which browsers keep apart for each top site.

**Fix.** None was built. The frame could open the tab itself and post it the token. But a browser that keeps the two apart may do so with their cookies too, and then neither Sign out nor the next student's launch in the frame would end that tab.

**Test.** None.
