# A reading that failed emptied an edge's room

**State:** fixed

**Cost:** none

Found by an independent tester (a model). After seconds without descriptors, an idle edge refused everyone for its link.

**Cause.** A file that could not be opened read as 0, so the next reading counted all bytes since boot.

**Fix.** A rate is taken only between two counts that succeeded, for idle time too. Listeners also leave the node some files.

**Tests.** `MachineGauges.TakeAFileThatCannotBeOpenedForNoReading` failed before the fix. The script exits 0, but no longer
reaches the gauge, as files are kept.

With the later fixes in place, each script and its control exited 0.
