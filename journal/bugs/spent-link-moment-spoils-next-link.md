# A played `?t=` cancelled the same moment in a link to another lecture

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in a fix that no release had. After `?t=600&t_lecture=3` had played, a site that went to `?t=600&t_lecture=4` with no reload opened lecture 4 at 0:00.

**Cause.** The page remembered that the time had played, and not in which lecture.

**Fix.** It remembers the lecture. The very same link, followed again with no reload and no other between, still counts as played.

**Test.** "a link's moment that has played leaves the same moment of another lecture" in `web/test/browser/place.test.ts`.
