# `replace` put most of a shard in one zone, if a replica there was down

**State:** fixed
**Cost:** beside a silent replica whose zone the config does not give, a harmless change may need `--ignore-zones`

Shown by an independent tester (a model). That zone's loss then stopped all saving.

**Cause.** A replica that did not answer counted in no zone.

**Fix.** It counts in the zone that the config gives it, and otherwise in the newcomer's. `grow` and `add-shard` use the same check.

**Test.** `StoreZones.ASilentReplicaCountsInTheZoneThatItIsOrMayBeIn`.
