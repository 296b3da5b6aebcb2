# `convoy load` counted a late recovery as a wrong frame too

**State:** fixed
**Cost:** none

[The disaster seeds](../tests-made-strict-again.md#going-back-in-a-disaster) showed it. With no quorum, a victim who waited over 3 s and then went back broke promise 4, rightly, and promise 1 as well.

**Cause.** Once a player had left its stream, the checker looked for the failure that excuses going back only in the last 3 s.

**Fix.** The failure may be the one that began the outage in which the viewer went back. That outage is still judged, and the store must still have lacked a quorum in those 3 s.

**Test.** `Failure.ALateRewindIsALateRecoveryAndNoWrongFrame`. It also holds that going back is a violation of order if either the failure or the store's outage is missing.
