# After a restore, the only playing device was told `superseded`

**State:** fixed by [kept places](../kept-places.md)
**Cost:** an old disk again outranks every restored save of an earlier release

An independent tester (a model) found it, in trying an earlier fix. With retention, a second tab was opened after the restore, and every later save of the playing one was refused.

**Cause.** [A fix for old disks](retired-node-undoes-restore.md) put an earlier release's save back as a live one. The tab moved its day to today, so the edge could not rule out that it was made since.

**Fix.** That fix is undone, and the script exits 0.

**An erasure.** With `ERASED=1`, what the restore brings back is an erasure by 3915fcf, whose epoch tells no time either.

| Attempt | Result |
|---|---|
| A ticket from before the loss displaces any lower erasure | It mends the case, but a device then saves on over an erasure that 3915fcf's command made after the loss: `WentBackToAnEarlierRelease.ItGivesWayIfThatReleaseHasErasedHerSince` |
| Replicas show such an erasure's day, and it gives way to a ticket of a later day, as [a save does](went-back-supersedes-lone-device.md) | Kept. Nothing stored changes. An answer that differs only in its day is written back, which 3915fcf's replicas and edges allow |

**Left.** An erasure of the ticket's own day, as in the script, still supersedes the device until Play is pressed. No rule can mend that: the disks have the same bytes if the command ran after the loss, and then the device must stop saving.
So does an earlier one if the lecture was opened on that day or since, as a record has only one day.

**Tests.** The two tests of the undone fix, in [the other find](opening-makes-earlier-backup-win.md), cover the first cause. `WentBackToAnEarlierRelease.TheOnlyDeviceSavesOnOverAnErasureOfAnEarlierDay` fails without the second fix, and the test after it tries 300 seeded histories.
`KnownBug.AnEarlierReleasesErasureOnOldDisksSupersedesTheOnlyDevice` shows the rest.
