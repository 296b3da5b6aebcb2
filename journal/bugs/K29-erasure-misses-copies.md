# An erasure does not reach earlier backups, `set-aside` files or dead disks

**State:** a limit
**Cost:** none

Known from the manual. Those copies keep the student's id and places. A restore with the ledger leaves them out, but whoever has the file can read them.

**Why no command mends it.** Convoy does not know where a backup went, and a disk that never runs again hears nothing.

| Option | Why not |
|---|---|
| Encrypt each student's places with a key of their own, which `erase` destroys | A backup must restore after every disk is lost, so the keys need backups, and those have the same flaw |
| Rewrite the backups in the nightly folder | It reaches only those that rotation deletes anyway, and a mistaken `erase` or a crash would spoil every backup at once |
| Delete `set-aside` files at an erasure | They are on retired nodes, which get no erasures, and may be the only copy of other students' places |

The ledger confirms a guessed id for a like reason. `restore` must tell from it and an id alone whether that student was erased, so anybody with the same files can.

**Test.** `KnownBug.AnErasureLeavesAnIdOnADiskThatNeverRunsAgain`.
