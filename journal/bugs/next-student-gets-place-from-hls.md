# The next student got the place at which the last had left HLS

**State:** fixed
**Cost:** none

An independent tester (a model) found it. After a paused return from HLS, a page set another student's token. The lecture opened at the first one's place, and saved it for the second.

**Cause.** A place that is carried over a reload was kept like the page's `start`, which belongs to no student.

**Fix.** Such a place is kept with its student's name.

**Test.** In `web/test/browser/fallback.test.ts`, "the next student does not get the place".
