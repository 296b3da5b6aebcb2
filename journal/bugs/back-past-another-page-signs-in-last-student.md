# Back past another page of the same site is still signed in as the last student

**State:** open
**Cost:** none

An independent tester (a model) found it, in trying [an earlier fix](back-signs-in-last-student.md). With the site's icon opened between Ada's page and Bob's launch, Back loaded Ada's page afresh with her token, in three runs of three, and before that fix too.

**Cause.** By inference, the other page stays cached, and keeps alive the process whose copy of the tab's storage is stale.

**Fix.** That earlier fix was the attempt. Nothing else was tried. Closing the tab ends the sign-in.

**Test.** None. It rests on which process Chromium picks, so a test that must fail could pass by chance.
