# Three seconds of read errors on three disks stopped the shard until `accept-loss`

**State:** fixed
**Cost:** a running replica with a truly bad sector stays out about 15 s longer

An independent tester (a model) found it. Reads failed with EIO for 3 s on three of five replicas. Each salvaged its sound files, and counted as lost.

**Cause.** Reopening examined the files once, within a second of the error, and took a second EIO for damage.

**Fix.** An EIO is damage only if the device writes and reads back a new file both before and after it, and if that happens at 16 reopenings.
A process that starts cannot wait, so it asks only for the first. If the device reads nothing, it exits and changes no file of the database.

**Tests.** `Soundness.ADeviceThatReadsNothingIsNoLossHoweverLongThatLasts` and `ASectorIsALossOnlyIfItStaysUnreadable`.
