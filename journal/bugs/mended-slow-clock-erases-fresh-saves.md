# Mending one replica's slow clock erased fresh saves on all five

**State:** fixed
**Cost:** a place that has just expired may be offered once more, while a replica has yet to hear of that

Found by an independent tester (a model). 54 of 564 places were lost, all begun in the last 0.75 s before the step.

**Cause.** The slow replica dated its copy in the past. After the step it blanked that copy, and in a merge a blank beat the same save's frame.

**Fix.** A replica dates no write earlier than most of its shard would. A frame now beats its blank, as every replica blanks for itself what has expired.

**Tests.** `ClockSteps.AReplicaWhoseClockIsSlowDatesItsCopyByTheOthers` and `ClockSteps.OneReplicasBlankDoesNotBeatTheOthersCopies`.

**A bug of the fix.** A replica checks that it stored what it was sent, and a blank no longer counted as that. So a list with a place that had just expired stopped the replica.
A seed showed it, and `ClockSteps.AListWithAPlaceThatHasJustExpiredIsStoredWithoutIt` does. The check now allows for blanks.
