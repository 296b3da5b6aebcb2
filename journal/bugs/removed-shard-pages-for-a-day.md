# After a shard was removed, a healthy store paged "places are not saved"

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A backup had been restored into a store with fewer shards.

**Cause.** The rule learned which shards exist from the last day's metrics. So it also fell silent about a shard that had been dead for over a day.

**Fix.** Replicas give `convoy_shards`, and the rule goes by those that serve.

**Tests.** "A shard that the store no longer has is not missed" and "A shard that nobody remembers is missed", in `tests/shipping/alerts_test.yml`.
