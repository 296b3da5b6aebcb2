# After two disks were lost, the only device that played was told `superseded`

**State:** fixed
**Cost:** see [K2](K2.md#the-third-fix)

An independent tester (a model) found it, in trying the latest fixes. It then saved no more until Play was pressed.

**Cause.** `has_unknown_rival` let a higher ticket displace only a restored save, and the surviving disk had a live one.

**Fix.** Letting it displace any lower live save would lose one that an older tab has made since the return. Such a save [now has a ticket from after the return](K2.md#the-third-fix).
So the viewing displaces a live save if both tickets are signed, its own is the higher, and its own is from before two replicas restarted. The last keeps the rule out of a store that has kept its course.

An earlier release's save tells no time, so it still supersedes the device until Play is pressed. No place is lost by that.

**Tests.** `WentBack.TheOnlyDeviceThatPlaysSavesOn`, and the three after it for what must not give way. `KnownBug.AnEarlierReleasesSaveOnOldDisksSupersedesTheOnlyDevice` shows the rest.
