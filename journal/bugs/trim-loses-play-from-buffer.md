# After a trim, what played from the buffer was never saved

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A laptop lost its connection while the teacher trimmed a second. Its student watched all of the lecture, and it was not Watched.

**Cause.** A connection for saving names the old cut, so it was refused as `replaced`, and the viewing gave up its last save. *Play it* then began another viewing with an empty log, and left the old place beside the new one.

**Fix.** A viewing that is told `replaced` posts its saves. *Play it* goes on as the same viewing, unless the trim has cut its place off.

**Test.** In `web/test/sitting.test.ts`, "and after a trim, whose new cut then goes on as the same viewing".
