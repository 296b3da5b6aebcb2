# An erasure by 3915fcf was lost with its shard, or kept out what she saved afterwards

**State:** fixed
**Cost:** with two or more shards, each replica reads its erasures at its start and hourly, and sends each to every other shard

Known from [the fix for later erasures](lost-shard-undoes-erasure.md), and reproduced by a test. 3915fcf erased a student, the cluster was upgraded, and her shard lost every disk. An earlier backup brought her back.

**Cause.** Only commands wrote copies, and an upgrade runs none.

**Fix.** A serving replica sends the copies of its own erasures, one at a time, and tries again after 5 s if a shard missed one. A copy erases nothing, so one too many does no harm.
We had thought of letting `backup` write them. That leaves the hours until the first backup, and makes a command that only reads one that writes.

**A second bug, which this would have made common.** With such a copy, as an earlier `restore` or `add-shard` made it, `restore` put the erasure back as a live one. That kept out the places that she had saved
*after* it, as a backup of 3915fcf does not name its store. For such a backup the erasure now goes back as a restored one, and ranks among the backup's records by its day and epoch.

**Tests.** The suite `ErasedByAnEarlierRelease`. `NorDoTheCopiesThatARestoreMade` shows the second bug by itself.
