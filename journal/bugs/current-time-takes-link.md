# Reading `currentTime` gave a link's moment to the wrong lecture

**State:** fixed
**Cost:** none

An independent tester (a model) suspected it from the code, and a test showed it. A script that read `currentTime` and then named another lecture lost the page's `?t=`.

**Cause.** A moment belongs to the first lecture that asks for it, and the getter asked.

**Fix.** Only opening a lecture claims the moment. The getter changes nothing.

**Test.** "a look at `currentTime` gives a link's moment to no lecture" in `web/test/browser/place.test.ts` failed before the fix.
