# Setting `start` with the lecture that was playing did nothing

**State:** fixed
**Cost:** none; the same `start` and `lecture` written again still do nothing, as a page that redraws itself writes them

An independent tester (a model) found it, in a fix that no release had. A site's list of moments set `start` and `lecture` at each click, and a moment in the playing lecture was ignored.

**Cause.** The same `lecture` had ceased to load anew, and `start` counts only before a viewing has begun.

**Fix.** A changed `start` and a `lecture` that one script writes, in either order, load the lecture anew.

**Test.** "a new start that is written with the playing lecture opens it there" in `web/test/browser/place.test.ts`.
