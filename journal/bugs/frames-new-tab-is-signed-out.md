# A tab that is opened from another site's frame is not signed in

**State:** open
**Cost:** none

An independent tester (a model) found it. A student Ctrl-clicked a lecture in a course page's frame.

**Cause.** A new tab asks its page for the token over a `BroadcastChannel`, which browsers keep apart for each top site.

**Attempt.** The frame opened the tab itself, and posted it the token. The tab took that only if it saw the frame's cookie, by which Sign out and the next student's launch end a sign-in.
In Chromium the tab had its opener, but the frame's cookie was partitioned under the course's site, and the tab saw none. Without the check, the tab would stay signed in for the next student, which is worse. So the attempt was undone.
It might help where other sites' cookies are allowed, which was not tried. It cannot help a tab that is opened from the context menu.

**Test.** `tests/open_bugs/pages/frames-new-tab-is-signed-out`.

**Why no handing over can work.** The tab and the frame share no cookie, storage or channel. So whatever signs the tab in, neither the frame's Sign out nor the next student's launch in the frame can reach it, and the next student would find it signed in.
The opener's window is the one way left, and lasts only while the course's page is open: a tab that lived by it would stop in mid-lecture when that page is closed.
