# In Chromium, Back after the next student's launch was still signed in as the last

**State:** fixed
**Cost:** none

An independent tester (a model) found it. Ada and then Bob were launched in one tab from another site, and Back gave Ada's page with her token, in four ways of four. 3915fcf shows it too.

**Cause.** A page from the back-forward cache checks the tab's storage for a later sign-in. Its copy of that storage was stale, probably as it belongs to another process.

**Fix.** A new student's sign-in sends a message on each earlier sign-in's channel, and Chromium drops a cached page that is sent one. The check of the storage stays, for browsers that do not.
The tester's script then gave Bob in all four ways. Their longer script did not show the bug before the fix either. [With another page of the site between](back-past-another-page-signs-in-last-student.md), the bug remained until [a cookie](../one-time-links.md) took the place of both.

**The other course.** The tester also saw Back, a reload and Forward give one student's token for another of their courses. It repeated 4 times of 4.
Forward loaded the later page with the old copy of the storage, which lacked its token, so it took the earlier one. Each entry of the history now holds its own.
"Back, a reload and Forward each have the token of their own course" in `web/test/browser/launch.test.ts` fails on 0.4.0.

**Test.** "nor where a cached page's storage is stale", in `web/test/browser/tabs.test.ts`, failed without it. It plants the stale copy. The older test beside it now runs without channels, so that it still meets a cached page.
