# A grown shard served as its old three

**State:** fixed
**Cost:** availability: a shard of three whose config already names five needs one of the other two to answer, if a disk is lost while all restart. `grow` cannot end while a member is away

Found by an independent tester (a model). A replica that had missed `grow`, an old copy and an empty disk gave an older place.

**Cause.** Those three knew only the layout of three.

**Fix.** A replica with a lost disk, and no serving quorum to copy, compares its shard with its config. If that names more nodes, it waits until one of them answers, which tells it any newer layout.

**Tests.** `Growing.AnEmptyDiskAnOldCopyAndAReplicaThatWasAwayDoNotServeAsTheOldThree`.

**A second fix.** If the empty replica's config still named three, nothing on the three machines showed the growth. So the last step of `grow` now waits until all five serve under the layout before it, in which the new two already vote.
A dead member must first be replaced. Only [two old disks](K1-two-old-disks-lose-a-save.md) can then hide the growth. `Growing.WaitsForAReplicaThatIsAwayAsItsConfigMayNameOnlyThree` tests it.
