# After an outage of the store, a paused phone's retry outranked a laptop that played later

**State:** fixed
**Cost:** two more writes for the first place's save when another place's clock was ahead. If that happens in the last 5 s before a pause, the two may later be listed in the wrong order behind the first

An independent tester (a model) found it. In a freeze of 12 s a phone was paused, and then a laptop played and was paused. "Continue" began at the phone's place for 24 of 24 students. Both places were kept.

**Cause.** Every save was timed after all others in its record, so that a fast clock decides no eviction. The laptop's pause was first written into its own place, and the phone's retry was then dated after it.

**Fix.** A replica no longer moves the first place's time past the others'. The edge does that, and only for a save that is not a pause. A pause that goes first takes the time at which it was made, whatever its place had been given behind the first.

**First attempt.** The edge did so only while the place was still first. Four seeds of `Storm.NoStepOfAClockLosesAPlace` displaced it meanwhile, and it was pushed out before older ones.

**Tests.** `Saving.ARetriedPauseDoesNotOutrankALaterOneThatWasStoredBeforeIt`, which failed without the fix. `TheFirstPlaceIsTimedAfterASaveWhoseClockWasFast` guards the old rule.
