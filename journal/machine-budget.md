# One budget for a machine

Each node took the idle cores that it saw for its own. So nodes on one machine admitted several times what it could carry, and [playing viewers lost the rate](bugs/nodes-book-the-same-cores.md).
[The manual](../docs/admission.md#nodes-that-share-a-machine) has the rules.

## Options

Only the last was built. The others were dropped on paper.

| Design | Against |
|---|---|
| Refuse when the machine is busy | Any other program would close the cluster, where a node is sure of half a core |
| Give each node its part of the idle time as room | An empty edge gets none. The reserve is then kept for a node whose death frees the same cores. That would explain why an earlier attempt, whose code was lost, refused from 55% while an edge was frozen |
| Lower the level that the zones' reserve uses | A frozen edge's last report and its victims count the same viewers twice |
| Tell each edge up to which number it may count newcomers | It needs the director |

Victims and handovers are not counted, so a failure moves no figure that an edge goes by. Each round gives an estimate of the last newcomer who fits, and the fourth highest of 15 stands.

## Runs

These are single runs on a busy machine, with TLS and frames of 7,500 bytes. Three edges, four stream servers, three replicas and a director share one core, and the players have two others.
9,045 students come, most within 20 s, which is over four times what fits.

| What counts against the budget | Rate violations | Late starts | Fed after 50 s | The core, from 25 s |
|---|---|---|---|---|
| No budget | 7,478 | 11,068 | 1,901 | 88 to 100% |
| All but small messages, up to 80% | 0 | 15 | 1,972 | 78 to 86% |
| Nor handshakes and starts | 3,516 | 9,571 | 1,415 | 100% |
| Those up to 90% | 0 | 558 | 2,134 | 82 to 98% |
| **Those up to 85%** | 0 | 312 | 2,506, as viewers had become cheaper | 79 to 88% |

**Wrong guess.** Handshakes give way within one process, so the third row left them out. They do not give way to another process. The second row would refuse a herd that fits, so they count only once viewers take a quarter.

With eight edges and the players on the same four cores, at 72 to 86% busy, an edge was frozen for 8 s and later restarted. Nobody of 5,392 was refused or lost a promise, by the fourth row's rule.
With 6,761 students and the last row's rule, the cores were 100% busy after 35 s and the players' generator fell behind. Refusals began only then, and there were 19,196 rate violations until 55 s.
The patience that lets a failure's peak pass probably kept the door open. From 55 s the same viewers took 64 to 72%, with no refusal through the restart.
With three edges, by the third row's, 19 requests were refused at 85 to 91% busy, and 561 while one was away. The other two were over half full by their own rooms, and keep a reserve for each other.

Three zones of one core each, with the players on a fourth, gave no result: viewers lost the rate before the fault, and the run does not say whose cores were short. After one zone's loss the others were 70 to 77% busy, and 122 of 4,186 viewers were hurt.

## Claims

The director passes every edge's claims to every edge, which at 200 full edges was up to 143 MB/s. Each edge now sends fewer the more edges there are, so it stays under 5 MB/s, and up to 35 edges nothing changes.
Sending them from edge to edge would take the director out, but would have every edge dial all the others just after a failure. Sending them only to earlier claimants would miss the pass's first holder, who never claims.
