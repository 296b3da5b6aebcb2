# Nodes that shared a CPU quota counted on all the cores

**State:** fixed, and not run under a real quota
**Cost:** each node reads its control groups' limits once a second

An independent tester (a model) found it by reading. In a container with a quota, each node went by the whole quota, and the machine's budget by all the cores.

**Fix.** Each node reports the quota that binds it, and which group sets it. The budget stays below 80% of the groups' sum. What the host takes is left out of the cores too.

**Tests.** `MachineBudgets.GoByAQuotaThatTheNodesShare` and `MachineBudgets.AddUpTheQuotasOfSeparateGroups`.
