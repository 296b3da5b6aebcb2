# `replace` trusted an old disk, and a salvage dropped the rest of a slot

**State:** fixed
**Cost:** availability: reviving a stopped shard with `replace` needs `--accept-loss`

K4 was known from the journal. An independent tester (a model) showed both halves on real processes. Each takes two bad disks in one shard.

## `replace`

A survivor had an old disk when the dead replica was replaced, and 20 of 20 places were lost. `check_survivor` believed a disk that said it
had once served, which an old copy says too. Nothing but the dead replica could tell the two apart, so the command now refuses unless both
survivors serve, and says what `--accept-loss` would vouch for. The vote asks the same of them, in case one restarts after the check.

`Operations.ASurvivorThatHasNotCaughtUpMayHaveAnOldDisk` failed before. Two tests that revive a stopped shard now pass the flag.
The script exits 0, and so does its control, where the command refuses as well, because the two cases look the same.

## The salvage

Four bad bytes cost all of one student's 1,000 places, as reading went on from the next slot. RocksDB does not show a table's index, but its
error names the block. So the salvage now bisects, a byte at a time, for the highest key whose seek gives the same error, and goes on after it.
The first version lost everything after the block: a cursor that has failed gave the same error for sound blocks. Each probe now has a new one.

`DamagedDisk.TwoBadBlocksAmongOneStudentsPlacesCostOnlyThemselves` failed before. With `--salvage` the script loses 67 of 1,000, which is one
block, and exits 0. Its control loses none. A table whose index or footer is damaged is still lost whole, and is fetched from the peers.
