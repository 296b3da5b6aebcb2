# Two mistakes of the simulations' judges

**State:** fixed

**Cost:** none to a student. About one seed in 10,000 and one race in 20,000 failed by them

| Runs | The judge says | What happened |
|---|---|---|
| Seeds 94006517 and 94010047 | The cluster did not heal | An edge was found sick during the faults. A new director began its 30 s of rest afresh, [as the manual says](../../docs/sick-nodes.md), so it was still out when the run ended. No newcomer was refused. The judge wants every edge in the map |
| Races 95011643, 95011790, 95012458, 95014209 and 95015603 | A save is lost | The cap dropped the row as a glance, on a replica that knew what its source had played. Another replica had presumed it a real place, and the judge goes by that. Each mark shows under 30 s of play. This is read from the rows, so it is likely and not certain |

**Fix of the first.** Seed 9702787 showed it too. If the cluster is not whole when a run ends, the run now goes on for the rest that the manual gives its sick nodes, and the cluster must be whole then.
Newcomers are judged at the same time as before, and a cluster with no sick node gets no more time. `Simulation.ASickEdgeIsBackAfterItsRest` holds that seed.

A second reader (a model) found that sound. The extra time is granted only to a node that the director holds sick, and is no longer than the manual's rest. It takes the director's word for that, so in these weathers a healthy node that was wrongly found sick now passes.

**Fix of the second.** No replica presumes play any more, and [the judge](../strict-judges.md) no longer reads rows.
