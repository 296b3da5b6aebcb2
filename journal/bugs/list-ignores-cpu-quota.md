# `ingest --list` ran a conversion for each of the host's cores, whatever its quota

**State:** fixed
**Cost:** none

An independent tester (a model) found it. In a container with a quota of one core, that could pass its memory.

**Cause.** Only the edge's threads heeded the quota, and only that of a container.

**Fix.** The one count of usable cores heeds it, for every command and node, with the quota of a systemd unit or its slice. Version 1 of control groups is not read.

**Test.** `CoresTest.TheTightestQuotaAboveTheProcessCounts`.
