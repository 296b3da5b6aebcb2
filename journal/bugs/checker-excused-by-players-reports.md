# Two changes to the C++ player's reports let breaches pass the checker

**State:** fixed
**Cost:** none

A review by another developer (a model) found it. Both changes were ours, and neither was released.

**Cause.** While a faster speed had no answer, the player reported a change back to the old one, which overtook the action: a late grant was no violation. And a booking ended the wait for a lost stream, so a screen that stalled just afterwards was excused and not timed.

**Fix.** The player reports `speed_deferred`, after which an answer is still owed. An outage that is left to the buffer lasts until any stall within 3 s has ended.

**Tests.** In `tests/tools/check/start_test.cpp` and `failure_test.cpp`. All three failed with the old behaviour, each with no violation reported. Seeds 0 to 6399 pass under the stricter checker.
