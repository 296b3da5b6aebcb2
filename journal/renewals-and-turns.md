# Places that came back

Two faults of [rows](rows.md) offered a place that should have stayed away: [after a replica's freeze](bugs/woken-replica-revives-places.md), and [among five places](bugs/pushed-out-place-returns.md).
Both had to be mended within a save's one write, by fields that merge in any order.

## What lifts a mark

A row's time did two jobs. It ordered the places, for which a replica moves it past all others, and it lifted marks, for which it must be the same on every replica.

| Option | Verdict |
|---|---|
| The mark names the row's sequence | A retried pause has a new sequence, and a replica without the mark takes it for a move. Two viewings that continue from one frame can hide each other |
| A replica moves a time only past rows from its own future | No new field, but one slow clock brings the fault back, and a retry that was held up still lifts the mark |
| The edge's date of the save | It takes no bytes as a rule. The held-up retry remains |
| **A second time, *renewed*: of the latest press, of the mark that the row made, or of its own mark if the replica had that** | A replica that lags has seen less, so its value is no later. The row that was renewed last is never hidden |

It is stored as its distance from the row's time, and left out if that is 0. So a row from before has the old rule, and needs no migration.

The cap's marks go by it too. We had not seen that a woken replica also inflates what a row has played, until the test tried a chain of glances.
Presumed play is now 751 frames, which no mark needs to cover. Letting a known figure beat a presumed one was rejected, as a lagging replica could then turn a real place into a glance.

One risk is new. A place may be real only by presumption, and a replica may have missed that first save. If a viewing continues from it, reaches only that replica and never saves again, it is offered in that place's stead as a glance.

## What stays pushed out

| Option | Verdict |
|---|---|
| A mark for each place that is pushed out | A lagging replica marks another, and the merge hides both. `room.pml` shows it |
| The new row takes its source's browser | One browser's reloads could push out another's place |
| A flag that makes the row the first to give way | A lagging replica's flag stays, and a later reload pushes out that place. Spin shows that too |
| A count of turns, odd while the row is out, which each save sets right before and after it acts | It held in a model whose lagging replica had no row that the quorum lacked. Then a race showed one with a fifth place choosing the loser, and not by the browsers |
| **The same, with a hash of the places that were offered instead** | A note counts only beside those, so a merge of unlike replicas goes by the plain rule. A storm showed that it must cover the row's own frame too, as the replica may have missed its last save |

With three places and three browsers, `room.pml` holds for six viewings in step (25,146 states), and five with lag (3.7 million).
A merge with a lagging replica can still swap an offered place for one that was pushed out. It never leaves fewer.

Beside the designs in bold, only the plain count was built.
