# `erase` with a config that lacked `[platform]` made `none` the first issuer

**State:** fixed
**Cost:** with no issuer, `erase` of an unknown student needs `--issuer none` until an edge has started

Found by an independent tester (a model). After a disaster, `erase` ran before any edge and exited 0. The restore brought the student back.

**Cause.** The fix of erase-before-edges-misses-restore took a config with no issuer for a platform with none.

**Fix.** Only an issuer in the config, or `--issuer none`, settles the choice. Otherwise `erase` fails if the store has not chosen and holds nothing of the student.

**Test.** `StoreCommands.AnErasureBeforeAnyEdgeHasStartedStaysWithItsOwnPlatform`.
