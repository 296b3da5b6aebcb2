# Three seconds of read errors on three disks stop the shard until `accept-loss`

**State:** open
**Cost:** none

An independent tester (a model) found it, and wrote this account. No fix has been tried.

**Trigger.** Reads fail with EIO for 3 s on three of five replicas, while their syncs work. No file is changed.

**Got.** Each salvages ("0 had damage"), and counts as lost. No quorum 20 s later, in 2 runs of 2. No place is lost after `accept-loss`. With `--all`, all five fail, and the shard comes back by itself.

**Cause.** `RocksDisk::open` examines the files once, within a second of the error, and takes an EIO there for damage. So the fix covers only read errors that end before that, or come with failing syncs.

**0.5.0** has it too.

**Test.** `tests/open_bugs/store/passing-read-errors-stop-shard`, which is expected to fail.
