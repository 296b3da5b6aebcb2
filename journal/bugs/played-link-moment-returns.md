# A link's moment that had played came back in place of the student's place

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A page with `?t=10` changed `lecture` and changed it back, and the lecture opened at 0:10 again.

**Cause.** That the moment was spent was noted in the element's one wish, which the next lecture replaced.

**Fix.** It is noted with the page's link, which all elements share.

**Test.** "a link's moment that has played does not come back with its lecture" in `web/test/browser/place.test.ts`.
