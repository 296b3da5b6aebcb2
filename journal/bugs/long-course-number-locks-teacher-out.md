# The teacher's page rounded a long course number

**State:** fixed
**Cost:** none

An independent tester (a model) found it. With a course of 18 digits as a JSON number, the page asked for another course and was refused.

**Cause.** A JavaScript number keeps 15 digits. Only `sub` had been mended for that.

**Fix.** The pages read all of a token's numbers as texts.

**Test.** In `web/test/students.test.ts`, "a course's number keeps all its digits…". It fails without the fix.
