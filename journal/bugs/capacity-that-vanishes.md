# Links and processors that hold less than they seemed to

**State:** open

**Cost:** none

Benchmarks and the audit found these. In each, viewers who were admitted need more than a node now has, and nothing said so beforehand.

## Why the first seconds have no fix

A node learns that a link or a core has shrunk only from frames that are late. Until then it sees what it sees in a healthy cluster, so it must have admitted the same viewers.
At half the rate, a window's margin of 500 ms is gone in a second, and an outage of 300 ms must move nobody. So there is under a second in which to tell the two apart, shed, and drain the backlog.
[Shedding at the first sign](K17.md) still broke the rate. Only keeping half of every node idle would cover a halving, and that would not cover a sixth.

That argument covers a few seconds. It does not excuse the 10 to 25 s that [a collapsed link](halved-link-strands-viewers.md) or [collapsed cores](K39-cluster-stays-collapsed.md) take to settle. Those pages have the attempts.

## What each costs

These are `KnownBug` tests in `tests/simulation/limits_test.cpp`. The fault lasts 20 s. Each checks that only the named promises break, that nobody goes back, that all play again unaided, and that each continues from their place.

| Fault | Breaks | Last trouble after its end, in one run | Test |
|---|---|---|---|
| A lone edge's link halves | The rate | 60 s | `ALinkThatShrinks…` |
| It falls to a seventh | The rate, and saves are late | 15 min | The same |
| A rush meets links that are stated ten times too high | The rate, starts and saves | 80 s | `ARushOnOverstatedLinks…` |
| Every edge keeps a fifth of its core | The rate | 4 min | `CoresThatAllShrinkToAFifth…` |
| A zone is killed, frozen or severed, and the others' cores halve | The rate. Recoveries took up to 5.2 s, and some saves in the severed zone waited for the cut's end | 3 s | `AZoneThatFailsOnFullCores…` |
| An edge with six viewers has a link for four | The rate, for all six | 13 s | `AnEdgeWithFewViewers…` |
| All viewers but one share a bottleneck | The rate, for all but that one | 13 s | `ABottleneckThatOneViewerIsSpared…` |

The minutes are those of viewers who were let go. A lowered room is tried again after 2 minutes, or 15 if the node shed twice, as each try that fails costs everybody the rate.

## Bottlenecks that an edge cannot call its own

In these, another case gives the edge the very same readings, and there the opposite action is right.

| What shows | What looks the same |
|---|---|
| One viewer on another link hides that the shared one is full | One campus is in trouble. Shedding the newest would let healthy viewers go, and lower the room for all |
| An edge with under eight viewers does not judge its link | A few viewers share a poor connection of their own. Eight is a choice: with any number, one fewer is not judged |
| Victims overfill a link that another program fills from its start | A bulk transfer, which gives way. Refusing would strand victims during each backup. `Room.KnownBugTakesVictimsOnALinkThatAnotherProgramFillsFromItsStart` shows it |

## Full processors in real runs

Runs whose nodes and generators shared too few cores broke the same promises: [zones' losses and returns](../zones-on-one-machine.md), [a restart of everything](../crowds.md), [15,000 viewers of stored video](../stored-video.md),
[1,000 nodes on eight cores](../sleeping-links.md), and [a first design of standbys](../standbys.md). Those pages have what was tried. Admission books a node's own work, so it cannot keep a neighbour from taking the core afterwards.

**None of those runs was repeated,** and the tests above only stand in for them: a simulated edge's handshakes take nothing from its frames, so its core is halved in their place.

**Left to try,** as no argument rules these out:

- Standbys follow every new route, which took five cores for 20 s after each loss and return of a zone. An edge could grant turns for that. It needs a message, and both players.
- Handshakes are not booked, so the reserve covers the victims' frames but not their arrival.
- 1,000 nodes that start at once on four cores never formed a cluster. A profile suggests edges that dial relays and witnesses. It was not traced, and has no test.
