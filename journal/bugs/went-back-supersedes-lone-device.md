# After two disks were lost, the only device that played was told `superseded`

**State:** fixed. [Kept places](../kept-places.md) ended the last case, a save of 0.3.1 on the same day
**Cost:** see [K2](K2.md#the-third-fix)

An independent tester (a model) found it, in trying the latest fixes. It then saved no more until Play was pressed.

**Cause.** `has_unknown_rival` let a higher ticket displace only a restored save, and the surviving disk had a live one.

**Fix.** Letting it displace any lower live save would lose one that an older tab has made since the return. Such a save [now has a ticket from after the return](K2.md#the-third-fix).
So the viewing displaces a live save if both tickets are signed, its own is the higher, and its own is from before two replicas restarted. The last keeps the rule out of a store that has kept its course.

An earlier release's save tells only its day. It gives way too if that day is before the ticket's, as a save made since the return has the day of the return or a later one.
With retention the viewing's own new ticket moves the day, so the edge keeps the earliest that it has seen with that save.

**What is left.** A save of 3915fcf from the ticket's own day still supersedes the device until Play is pressed. No place is lost by that, and no rule can mend it.
The disks have the same bytes if they were put back together with 3915fcf, another device saved that afternoon, and the cluster was upgraded again. That save was acknowledged and never offered, so it must stay.
With retention the same goes for an older save whose lecture [was opened since](opened-lecture-keeps-pre-upgrade-place.md).

**Tests.** `WentBack.TheOnlyDeviceThatPlaysSavesOn`, and the three after it for what must not give way. The suite `WentBackToAnEarlierRelease` covers an earlier day. `KnownBug.AnEarlierReleasesSaveOnOldDisksSupersedesTheOnlyDevice` shows the rest.
