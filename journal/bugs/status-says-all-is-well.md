# Status said that all was well while replicas were gone, or an edge saved nothing

**State:** fixed
**Cost:** a shard is a trouble while one of its replicas restarts. `positions status` asks the director, and so waits for an election

Shown in five ways by independent testers (models). Each time status judged only what it had heard, and compared it with nothing.

| It showed | Cause | Fix |
|---|---|---|
| Two of five replicas were dead, with no trouble | The director had lost them with etcd's data, as it would after a day. It spoke only below a quorum | It compares the replicas that it knows with the seats that they state |
| A replica that the upgrade had left on 0.6.0 was `up`, and counted for the quorum | The director took its word that it served | Replicas state their store's version. One below that of a serving replica is `unready`. `positions status` names its release |
| An edge that saved nothing was `up` | Only a drain told, and there is none while the others lack room | Any edge that has lacked another's shard for a second is named. `drain` also refuses the only edge that can save |
| `positions status` called a shard whole beside a sick replica | It asked only the replicas | It asks the director too, and counts a sick replica as failed. `undrain` now clears that record |
| Each zone's loss was `survived` beside a dead member of etcd | Silent members were counted | They make the verdict `unknown` |

The dashboard erred the other way: 12 late frames of 416,000 turned a healthy rush red for a minute. The rate's verdict now needs one in a thousand.

**Tests.** In `ClusterHealth`: `TwoReplicasOfFiveAreNoQuorum`, `AReplicaThatWasToldToStopIsMissed`, `AReplicaThatAnUpgradeLeftOut…` and `AnEdgeThatCannotSave…`.
Also `ThreeZones.AMemberOfEtcdThatDoesNotAnswer…`, `FiveReplicas.AShardWithASickReplicaIsNotWhole`, and "a few late frames in a rush…" in `web/test/dashboard.test.ts`.
