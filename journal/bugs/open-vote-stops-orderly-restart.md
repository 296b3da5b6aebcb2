# With one of three replicas dead, an interrupted `replace` and an orderly restart stopped the shard

**State:** fixed, if both replicas had voted
**Cost:** none

An independent tester (a model) saw it in 3 of 5 runs. Nothing was lost, and `replace --accept-loss` revived the shard.

**Cause.** An [heir](K44-restart-beside-dead-replica-stops-saving.md) copies no votes on the layout, so it spoke for no replica that had cast one. A vote that was only promised is never closed.

**Fix.** The heir speaks for it if its own promise and its own accepted ballot are no lower. The restarted replica takes those from it, as after any start. A command asks all at once, so they differ only if it died between two sends.

**Test.** `OrderlyStop.CoversAnOpenVoteOnlyIfTheHeirHasCastItToo`.

[Heirs are now gone](isolated-heir-serves-old-layout.md), and their tests with them.
