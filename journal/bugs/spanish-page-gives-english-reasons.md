# The Spanish page gave reasons in English

**State:** fixed
**Cost:** none

An independent tester (a model) found it. They followed the Spanish words, in brackets.

**Cause.** The page added the studio's own detail.

**Fix.** The page itself tells two chapters at one time, and a bad language, in its own words. Any other detail, such as the line at fault in a caption file, is still English, and is folded under "Details for support".

**Test.** "trouble outlasts a later success…" in `web/test/browser/editing.test.ts`. It fails on 0.5.0.
