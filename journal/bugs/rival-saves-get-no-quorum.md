# Rival saves were told that a healthy store had no quorum

**State:** fixed
**Cost:** none

An independent tester (a model) showed it. Half of thirty viewings of one account went back when their stream server died.

**Cause.** A revision that rivals kept voiding ended with the same result as a timeout.

**Fix.** A failed request names its cause: no quorum, held up, rivals, or never sent. Only the first is told as `no_quorum`. The others have the player repeat its save.

**Test.** `Lockstep.AWriterThatRivalsKeepOutDoesNotBlameTheStore`.
