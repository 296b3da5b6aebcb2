# On HLS, a short look elsewhere erased the student's place

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A student with a place at 1:03 moved the bar to 0:05 before Play, and played two seconds. Only 0:07 was left.

**Cause.** HLS had its own copy of the rule for the place from which a viewing continues. It chose that place at the load, and no seek undid the choice.

**Fix.** [Both ways of playing now share one sitting](../one-sitting.md). The place is chosen at the first frame, and any seek of the student's before that leaves it alone.

**Test.** In `web/test/sitting.test.ts`, "a look to which the browser's bar has moved before Play keeps the place", and the same for the page.
