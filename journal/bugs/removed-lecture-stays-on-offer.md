# A removed lecture beyond the first page stayed under *Continue watching*

**State:** fixed
**Cost:** while such a lecture is on offer, each refresh lists up to five pages

An independent tester (a model) named it as a lead, and its test showed it. It stayed until a reload.

**Cause.** The further pages were fetched once.

**Fix.** They are fetched again while one of their lectures is on offer.

**Test.** In `web/test/browser/course.test.ts`, "it offers to continue a lecture that lies beyond the first page".
