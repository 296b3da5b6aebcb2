# A reserve for the largest zone

With 81% of the slots in use, the loss of a third of the nodes left 50 of 290 viewers without video, and `status` had not warned. The reserve covered one node.

## How much is admitted

T is a role's room, and Z its largest zone's. The rejected rules were judged on paper.

| Rule | Verdict |
|---|---|
| Keep the largest *live* zone free | Three equal zones admit 2T/3, and after a loss T/3. Half of the audience must leave before anybody gets in |
| The same, but only while three zones live | The first node that returns brings that drop |
| **Admit T − Z, counting nodes that are away** | The figure stays through a loss, a drain, a rolling restart and a return. The price is that a retired node weakens the reserve until it is forgotten |

T − Z alone would admit one node's worth when the first node of a second zone starts. So never less than Z is admitted.
Nodes with no zone are in none: as a zone of their own, they would do the same while a cluster is given its zones.

## Who keeps it

The director does, for stream servers too. An edge's own servers are no fair sample of the zones, and its idle links sleep.

The first version gave every node the level (T − Z)/T. Three equal zones with 45, 30 and 25% of the students would then need 2.03 times the peak to keep them at home, where 1.5 survives a loss.
Now each node may grow by its part of half of what is free, and the emptiest share the other half.

## The seconds after a loss

The director may be lost too, so every node keeps its last level. Victims then lift it over that level, and it refuses newcomers although it has room.
Dropping the level with the director would open the reserve whenever a director alone fails. So victims do not count against it until a director's word allows for them.
For 3 s the director holds the levels, and nobody adds the dead nodes' load to the pool, which would count victims twice.

Simulated, with seven servers of 50 slots that stand three, two and two. The four cases are a kill and a freeze, each with all directors lost and with none.

| Cases that pass, of four | 170 play, 200 more ask, and no victim is harmed with at most 200 admitted | 110 play, and none of 30 who come in the next 8 s is refused |
|---|---|---|
| No reserve for the zone | 0 | 1 |
| Victims count against the level | 4 | 0 |
| Dead servers' load is added | 4 | 1 |
| **As built** | 4 | 4 |

These runs are short of slots. The edges' side has unit tests alone.

## Replicas

A check when the config is read would block the very `replace` that mends a layout, and would miss `--zone`. So replicas state their zone, and the founder and the commands check.
A store in two zones may be founded, as no layout does better there.

At round trips of 10, 40 and 80 ms, with two of five killed, frozen or cut off, every simulated read and save took under a round trip and 30 ms.
One wait was too short. A starting edge gave silent replicas 200 ms, and a first answer over 80 ms takes about four round trips, so it could settle for a stray store nearby. It now waits 500 ms.
Two distant replicas that return together with any mix of old and empty disks lose nothing while the third holder answers. [Two old disks stay a limit](five-replicas.md#why-two-old-disks-are-a-limit) if it does not.
