# Restoring a later backup after an earlier one dropped the latest place

**State:** fixed
**Cost:** the same backup, restored again after the student has gone on, can push out an older place that it had restored, and names it

An independent tester (a model) found it. It came with [a fix](K3-restore-pushes-out-live-place.md).

**Cause.** Every place that both lists had stayed, so only the later backup's new one could go.

**Fix.** That rule holds only if the store lacks the first place, which shows that it has gone back. Otherwise its live places stay, and the oldest other one goes.

**Test.** `Restoring.ALaterBackupsPlacePushesOutAnEarlierBackups`, which failed without the fix.

The script and its control exit 0.
