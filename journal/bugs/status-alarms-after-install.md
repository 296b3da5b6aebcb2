# The installation's last check shows false TROUBLE lines

**State:** open
**Cost:** none

An independent tester (a model) found it, and wrote this account. No fix has been tried.

**Trigger.** The three commands of docs/running.md, step 4, pasted together: start the nodes, wait until `convoy stats` succeeds, run `convoy status`.

**Expected.** Eight nodes are `up`.

**Got.** Up to all eight are `unready`, under lines such as "No edge is ready: nobody can start a lecture" and "Shard 1 has no quorum". Every node is ready by then.

**Runs.** 3 of 3, and 5 of 6 single starts. The control waits 3 s, and shows no trouble in five starts.

**Cause.** By reading: `stats` asks each node, but `Health` (src/roles/director/health.cpp) goes by periodic reports, and a node's first is made before it is ready.

**How ordinary.** Most scripted installations. It passes within seconds.

**Test.** `tests/open_bugs/operator/status-alarms-after-install`, which is expected to fail.
