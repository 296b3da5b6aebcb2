# After the upgrade, other users could read an edge's files

**State:** fixed
**Cost:** none

Found by a reader, and shown by an independent tester (both models). `nobody` read the `sign-outs`, `used-links` and `last-heard` that 0.6.0 had written.

**Cause.** The program's umask covers only new files.

**Fix.** `KeptFile` shuts its file, and any draft of it, at each start. It leaves the folder alone, which the operator may share with other programs.

**Test.** `Rights.ANodeShutsTheFilesThatAnEarlierReleaseLeftOpen`.
