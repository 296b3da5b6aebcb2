# Of two backups of one store, the earlier won

**State:** fixed
**Cost:** see [restore-drops-erased-student](restore-drops-erased-student.md)

Found by an independent tester (a model). A store had once been restored into. Monday's backup (3000) then beat Tuesday's (50000).

The cause and the fix are those of [restore-drops-erased-student](restore-drops-erased-student.md).

**Tests.** `Restoring.OfAnEarlierReleasesTwoBackupsTheLaterWins` and the seeded chains, which fail with the ranking taken out. The script and its control exit 0.
