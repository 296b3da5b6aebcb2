# After a shard is removed, a healthy store pages "places are not saved"

**State:** open
**Cost:** none

An independent tester (a model) found it, and wrote this account. No fix has been tried.

**Trigger.** As docs/store.md says, the operator removes a shard by restoring a backup into a smaller new store, and switches its three nodes off.

**Expected.** No page.

**Got.** `ConvoyShardWithoutQuorum` fires, and says "Start them". Yet the store is whole, saves are acknowledged, and `status` has no trouble. By the rule, it lasts a day, also if those targets leave Prometheus's list. Starting the retired replicas is what the manual warns against.

**Runs.** 3 of 3. The control restores into the same two shards, with no alert.

**Cause.** packaging/alerts.yml remembers each shard with `last_over_time(convoy_shard[1d])`. No metric says how many shards the present store has.

**How ordinary.** Each removal of a shard, which is rare.

**Test.** `tests/open_bugs/operator/removed-shard-pages-for-a-day`, which is expected to fail.
