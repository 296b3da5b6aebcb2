# A small machine's budget refuses a crowd while its cores have room

**State:** open
**Cost:** 23 to 90 refusals as 600 arrive on two cores, and much of a rush of 4,000 on four waits over 30 s

An independent tester (a model) found it with [the audit](../audit-checked.md), in 4 of 25 scenarios that had 28 to 44 nodes and their players on two cores.
Each time the refusals began with [the budget](../machine-budget.md), in the cluster's eighth second. The edges' own loads were low, and every refusal came in time.

**Cause.** By inference from the director's figures, which we logged in other runs. The budget divides all that the nodes run by the viewers, so the first few bear the cost of idle nodes.
On one core, seven rounds in a row found room for 186, 364, 517, 582, 724, 967 and 793, as 80 viewers became 471. The fourth highest stands, so a crowd that doubles in three seconds outruns it.

In `burst`, 4,000 students come in 3 s while the slots are nearly full. On five cores 1,659 got `edge_full` while no edge was near its own limit, and all played within 30 s.
On four, 16,462 did, and 1,645 still waited after 30 s. The edges gave `processor` as the shortage, with the cores mostly 40 to 70% busy.
The audit's own questions to the nodes take a fifth of those four cores. We guess that the work of refusing is charged to the viewers too, which would keep the door shut.

**Test.** None. The audit fails when it shows.
