# The protocol's text said that a position past the end is saved as the length

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A save of frame 500,000 in a lecture of 90,000 was exported as sent.

**Cause.** Commit 1157c9af stopped cutting positions short, since that lost the place of a student beyond a trim that was later undone. It left the text as it was.

**Fix.** The text was corrected, and the code is unchanged. "Continue" never begins at such a place.

**Test.** `Saving.APlacePastTheEndIsKeptForWhenATrimIsUndone`, which already passed.
