# An unplayed page hid that its lecture was removed or replaced

**State:** fixed

**Cost:** none

Found by an independent tester (a model). After a scrub the poster stayed, with no word.

**Cause.** `Stills` told nobody of a final refusal, and a 404 was passed only to a viewing.

**Fix.** Both reach the element when there is no viewing. The poster is hidden if the chosen frame does not come.

**Tests.** The two tests "a page that has not played tells of…" in `web/test/browser/lectures.test.ts` failed before the fix. The
script and its control exit 0.
