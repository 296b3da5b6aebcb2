# With one of three replicas dead, a restart of another stops the shard

**State:** open
**Cost:** none

An independent tester (a model) found it, and wrote this account. A second tester checked [the argument](K9.md) against a fix. It holds for a crash beside a silent peer, but not for this orderly stop, whose fix is only not built.

**Trigger.** One replica is killed. Another gets SIGTERM, and starts again on its sound disk.

**Expected.** Two of three serve.

**Got.** "Continue" is still refused after 30 s.

**Runs.** 3 of 3. The control passes: none is killed.

**Cause.** journal/bugs/K9.md.

**How ordinary.** One failure and one restart, with three replicas.

**Test.** `tests/open_bugs/cluster/K44-restart-beside-dead-replica-stops-saving`, which is expected to fail.
