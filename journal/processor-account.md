# One account of processor time

Offered more than fits, the cluster began to refuse 15 to 39 s after its viewers had begun to lose the rate. This is the design of the cure, and how far it is built.

## What decides today

A newcomer must pass eight rules. Each was added for one fault, and each has its own idea of what is free.

| | Where | What it goes by | In the design |
|---|---|---|---|
| 1 | `Capacity::load`, by `MachineGauges::read` | The node's share of the time that it could have, averaged over minutes, and a ceiling from past trouble | The account's only input from a node |
| 2 | `Room::guard` | Late frames on a saturated core | Stays: it is the answer within 2 s to time that is taken away |
| 3 | `MachineBudgets::review` and `share_out` | All that ran on the machine, at the fourth highest of 15 rounds | Becomes the account |
| 4 | `level_of`, in the same file | The reserve for edges on other machines | A line of the account |
| 5 | `Roster::review_levels` | The reserve for the largest edge, as a share of each edge's own room | The same line |
| 6 | `review_zone_levels`, `ZoneReserve` and `NewcomerLimits::forfeit_zone_level` | The reserve for the largest zone | The same line |
| 7 | `NewcomerLimits::keep_even_reserve` | An even reserve, with no director | Stays, as what an edge does with no word |
| 8 | `Roster::review_room` | Whether the map calls an edge `full` | Follows from the allowance alone |

Slots (`ServerRoom::review`) and links are other resources, and stay apart.

## The design

One function in the director, for every machine, even one with a single node:

    newcomers = (0.8 × given − others − booked − reserve) / price

- **Given** is the time that can be had: the cores less the host's part, at most the quotas, and for each node at most what its busiest thread is let run.
- **Booked** is every place at the price of a fed viewer, and the arrivals and refusals of the next few seconds at theirs.
- **The price** is the slope of the time that ran over the viewers who were fed, other programs included. Today's mean [charges idle nodes to the first few](bugs/budget-charges-fixed-work-to-viewers.md), and leaves out players on the same cores, whose time grows with the viewers too.
- **The reserve** is the load of the largest part that can fail elsewhere.

A failure moves no booking, so the account needs no patience, and the fourth highest of 15 rounds goes. That patience is most of the delay: up to 12 s.

## What is built

| Part | |
|---|---|
| A node's given time | Below |
| The host's part and [quotas](bugs/machine-budget-ignores-quota.md) in the budget | Not run under a real quota |
| [Paused places](bugs/paused-class-is-not-booked.md) | Booked at the price of a fed viewer |
| [Starts that get no slot](bugs/slot-shortage-blamed-on-processor.md) | No longer booked |

Rules 3 to 6 and 8 are not merged yet, and the budget keeps its mean price, its patience and its sure half of the cores.

**Overload on shared cores still breaks the rate.** In one run of `national` at 0.13, with its players on the same five cores of a crowded machine, refusals began at 30 s with 12,400 fed and no violation.
But the door kept opening, up to 18,200 fed and cores over 90% busy. From 40 s there were 20,518 rate violations, and 47 of resuming.
We did not log the budget. The suspect is its sure half: the players take more than the nodes do, so the nodes stay under it while the cores fill.

### The time that a node is given

| Evidence | Against |
|---|---|
| Idle cores | A host or a quota leaves them idle |
| Late looks | Tried: it refused 2,500 in a healthy cluster's first seconds, and admitted nobody where 300 fitted. Lateness does not say how much fits |
| How late the looks of every 25 ms come | On paper: it sees 62% of the time gone where 75% is, so the door would close at more than the node gets |
| The kernel's `schedstat` | It has the wait for a core, and not the host's part |
| **The time for which the loop had work that was due, less the time that its thread ran** | It sees too little while the loop has few deadlines, when it does not matter |

The median of the last 15 readings, which is 2 s behind, is taken off the thread's time. A turn of over 265 ms is a stall, which is left to [the score](sick-nodes.md).
So a stall changes nothing, and neither does a crowded core under a light load: the node is full only when it rests for under a quarter as long as it runs.

These are single runs on a crowded machine. An edge is stopped for 75 ms of every 100, and 2,000 students come.

| Denied time | Fed at the end | Rate violations | Late starts |
|---|---|---|---|
| Not counted | 1,805 | 11,962 | 825 |
| The least of eight readings | 1,702 | 11,588 | 864 |
| **The median of 15** | 951 | 0 | 0 |

**Wrong guess.** The least seemed the safe choice. But when three quarters are denied, an error of a few points is a sixth of what is left, which is most of the margin.

## Work that refusals make

| Loop | Now |
|---|---|
| A refused victim is told up to three more edges in each round, and dials each anew | [Not after 3 s](bugs/let-go-viewers-keep-cores-full.md), if the map shows no edge with room |
| A player that closes its other refusers counts as admitted elsewhere, and two more are called | Not while no other edge has room |
| An allowance that trickles shows an edge with room, and every waiting player tries them all | Open |
| Refusals' cost counts as viewers' cost, and keeps the door shut | Open: it needs the slope |

## What to do first

1. Log the budget's inputs for each round of `national` at full scale, and fit the slope on that record before writing it. See whether the sure half is what holds the door open. The edges' denied time could stand in for it.
2. Replace the mean price and the patience together. `MachineBudgets.RefuseNobodyWhileAHostTakesAllThatWasIdle` and `CountOnNoHalfOfTheCoresWhileViewersStayLate` require an open door while every viewer is late, which contradicts refusing within 2 s. They need a second reader.
3. Give the simulation machines that several nodes share. It has none, so only unit tests and real runs reach the budget.
4. Then merge rules 4 to 6.
