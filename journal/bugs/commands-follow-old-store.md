# The commands took one stale replica for the whole store

**State:** fixed
**Cost:** none

**Found by** two independent testers (models), as `commands-follow-old-store` and `commands-pick-lost-store`. With one disk of an earlier store,
every second `status` said NO QUORUM and blamed the healthy replicas, and backups gave up.

**Cause.** `Session` kept the layout of whichever node answered first.

**Fix.** It asks all of `store.shards`, and `StoreChoice` picks the store that most of them name. Its client keeps to the same one, and the
command fails if the two ever differ.

**Test.** `Identity.ACommandThatFirstHearsAnOldDiskStillFindsTheStore`, which failed before. Both scripts and their controls exit 0.
