# A grown shard served as its old three

**State:** fixed
**Cost:** availability: a shard of three whose config already names five needs one of the other two to answer, if a disk is lost while all restart

Found by an independent tester (a model). A replica that had missed `grow`, an old copy and an empty disk gave an older place.

**Cause.** Those three knew only the layout of three.

**Fix.** A replica with a lost disk, and no serving quorum to copy, compares its shard with its config. If that names more nodes, it waits until one of them answers, which tells it any newer layout.

**Tests.** `Growing.AnEmptyDiskAnOldCopyAndAReplicaThatWasAwayDoNotServeAsTheOldThree`.

**What is left.** If the empty replica's config still names three, nothing on the three machines shows the growth. Refusing `grow` while a member is away would close that, at the price of not growing a shard when it is weakest.
