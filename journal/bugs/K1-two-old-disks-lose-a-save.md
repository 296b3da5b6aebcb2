# Two old disks of five answer without an acknowledged save

**State:** a limit
**Cost:** none

An independent tester (a model) found it, and wrote this account. A second tester checked [the argument](../five-replicas.md) that no fix is possible, and found it sound for five replicas with no outside witness.

**Trigger.** Two replicas are down. The other three acknowledge frame 2000, and lose power. Two of them return from earlier snapshots, with the first two.

**Expected.** 2000, or a refusal.

**Got.** "Continue" gives 1000. It gives 2000 again only once the fifth replica returns.

**Runs.** 3 of 3. The control passes: one disk is old.

**Cause.** journal/five-replicas.md argues that no rule can mend it. docs/store.md forbids two old copies, and docs/promises.md does not.

**How ordinary.** Rare: three failures of five.

**Test.** `tests/open_bugs/cluster/K1-two-old-disks-lose-a-save`, which is expected to fail.
