# An erasure in a new store, before any edge had started, fell on another platform's student

**State:** fixed
**Cost:** `erase` with a config that lacks the edges' `[platform]` makes `none` the first issuer of a store that has none yet

Found by an independent tester (a model). The config had no issuer, and the backup's first issuer was a platform. After `erase` and `restore`, the student's place was back.

[A later fix](erase-without-platform-misses.md) makes that `erase` ask for `--issuer none`. The script was not run again after it.

**Cause.** With no issuer in the config, `erase` used the plain id and left the store's choice open. The restore then gave the plain ids to the backup's platform.

**Fix.** `erase` settles the choice for the config's platform, as it already did for one with an issuer.

**Test.** `StoreCommands.AnErasureBeforeAnyEdgeHasStartedStaysWithItsOwnPlatform`.
