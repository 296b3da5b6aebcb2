# Play scrolls to an offer that was already read

**State:** open
**Cost:** none

An independent tester (a model) found it, in trying the latest fixes. It pushed 260 px of the player out of the window.

**Cause.** [The fix for an offer off the screen](offer-off-screen-consents.md) scrolls whether or not it was read.

**Fix.** None yet, and none was tried.

**Test.** None in the project yet.
