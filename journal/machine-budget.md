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

## Why the first refusal came with the cores full

We logged each round of a rush, with the cluster and its players on four cores. There were three causes.

1. **Handshakes counted as idle time.** They run at a low priority, which the meter takes for work that gives way. So full cores showed 0.35 of a core idle, and the edges' part of that was also in what they ran.
2. **The margin was a share of what the players left.** 15% of that was 0.4 of a core, about as much as the false idle time.
3. **The sure half outlived its reason.** A rival gives way, and a host does not. While unknown programs took over half of our cores in one run, the budget stayed open and the players fell 24 s behind.

**Wrong guess.** The patience was not the main cause. In the logged run it added about 5 s, and the door would have shut on full cores without it. It stays, as it lets a failure's peak and a short theft pass.

The margin is now a share of all the cores, and the edges' handshakes are taken out of the idle time. That takes too much, as only a part of them has a low priority, but the players' handshakes are in there too.
The sure half shrinks by the share of viewers who were held up in each of the last 15 rounds. A round's free cores go at the lowest price that a heavy round has shown since.

### Old and new

Old is `a70a1fe0` and new is `aa5e6065`, each as built before its last rebase. All runs had TLS and four cores of a busy virtual machine, whose speed changed much between runs. Arrivals were squeezed as in [the shortened nights](half-the-cost.md#method).
Figures are in the order of the runs. A run's end is a peak of its own, and its violations are included.

| Load | | Rate violations | Late starts | Refusals | The busiest 10 s, % |
|---|---|---|---|---|---|
| `national` 0.022 in 45 s, 7,500 bytes, eight edges: twice what fits | Old | 3,670, 2,664, 6,045 | 1,955, 993, 2,112 | 17,940, 11,140, 12,570 | 97, 97, 97 |
| | New | 226, **1,456**, 53 | 78, **1,005**, 382 | 13,603, 17,171, 20,078 | 95, 91, 91 |
| `national` 0.07 in 60 s, 128 bytes, four edges | Old | 364, all but one at the end | 3,327 | 20,825 | 100 |
| | New | 2 | 260 | 31,146 | 96 |
| Release night 0.06 in 55 s. A stream server is killed and an edge frozen while they come | Old | 0 | 0 | 0 | 63 |
| | New | 0 | 0 | 0 | 59 |
| The same at 0.09 | Old | 0, 0 | 1, 17 | 0, 0 | 78, 77 |
| | New | 0 | 5 | **116** | 85 |
| `premiere` 0.08, released at 45 s | Old | 0, 0 | 0, 0 | 0, 0 | 75, 74 |
| | New | 0, 0, 0 | 0, 0, 0 | 0, **1**, 0 | 69, 67, 71 |
| Release night 0.06. For 5 s a program of high priority takes 500 ms of every 900 on each core | New | 1,866 | 23 | 0 | 64 |
| The same to the end | Old | 17,467 | 248 | 18 | 89 |
| | New | 18,247 | 264 | 242, most from about 33 s after it began | 89 |

**The aim was missed: those who play still lose the rate, though less.** In the second new run the door shut at 22 s, and the players' generator was up to 684 ms late from 40 s. We did not find why.
In the first row, 2,409, 2,784 and 2,601 played at 50 s with the old rule, and 2,656, 2,571 and 2,242 with the new.

**The cost** is that refusals begin at 80 to 85% busy, where some loads would have passed. The premiere's one refusal came while the host took 4.7% of 10 s. We did not trace it.
The rule was not run on 32 cores or on separate machines.

### Steps on the way

These are single runs. [The switches](../experiments/machine_margins/README.md) of the first two rows' runs are kept.

| Tried | Seen |
|---|---|
| The margin and the lowest price alone, at six times what fits | 294 rate violations, against 2,385 with the old rule. With handshakes out of the idle time too there were 19, all at the run's end |
| The margin, and other programs' time in a viewer's price | 1,581 late starts against 2,431, but refusals from 9 s on half-idle cores. One more viewer costs far less than the mean, so the price is high enough without. Dropped |
| A heavy round caps the room of all earlier light ones, as it did before | The first row had 50 rate violations, but the premiere had 441 refusals: one second of handshakes shut a light machine at once. Release night had none at 63% busy, also with two busy loops for 6 s, and 1,001 at 83% |
| It caps them by its viewers alone, without their starts | 21 refusals in the premiere, and none on release night at 77%, with 26 late starts. Now it corrects only their price |
| The sure half goes as soon as viewers are late | The unit test's light machine refused in the second round of a theft |

The lowest price was not measured by itself on real processes. In the unit test's rush it takes 4,408 refusals to none.

A refusal is not cheap. A run with 14,600 students opened about 49,000 connections whichever rule it had, and most late starts were late refusals. By reading, a player tries every edge while the map shows one with room, and an allowance that trickles keeps showing some.

## Claims

The director passes every edge's claims to every edge, which at 200 full edges was up to 143 MB/s. Each edge now sends fewer the more edges there are, so it stays under 5 MB/s, and up to 35 edges nothing changes.
Sending them from edge to edge would take the director out, but would have every edge dial all the others just after a failure. Sending them only to earlier claimants would miss the pass's first holder, who never claims.

## The tests' model of a machine

The model in `machine_budgets_test.cpp` was changed to count handshakes as idle time, as a real machine does with work of a low priority. Nobody else had read that change, so it was taken back: every earlier test has its earlier model, and passes.
Only `DoNotTakeHandshakesForIdleTime`, which is about just that, asks for the other.
