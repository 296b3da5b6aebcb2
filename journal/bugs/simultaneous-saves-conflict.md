# Of two teachers who saved different parts at one instant, one was refused

**State:** fixed

**Cost:** one more request after a conflict

Found by an independent tester (a model).

**Cause.** A save reads the lecture, sees that its own part is unchanged, and edits that revision. Any change between the two requests made it a conflict.

**Fix.** If the revision has moved, the save begins again with the reading.

**Test.** `web/test/browser/editing.test.ts`, "two teachers who save different parts at one instant both keep theirs".
