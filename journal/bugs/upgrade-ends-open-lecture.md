# After an upgrade, a student's own launch ended her open lecture

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A page of 0.5.0 played on through the upgrade, and was signed out when its student launched in another tab.

**Cause.** The cookie that names the latest student had got a new mark and a key, which the old page took for another student's.

**Fix.** The cookie begins with the old mark and a dot, where the old page stops reading. A cookie of a new name would have left old pages signed in for the next student.
In a frame that is denied every cookie, the old page compares the whole of `localStorage`'s value. So that holds only the old mark, and a second item holds the rest, which counts only while it begins with the first.

**Test.** "a page of 0.5.0 still finds its student's mark in the cookie" and the test after it, in `web/test/latest-student.test.ts`.
