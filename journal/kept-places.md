# Keeping the places that other viewings displace

A record held one place, so some rule always had to destroy the other. [The rule of 0.4.0](ownership.md) asked for the
student's consent first, and the README still listed nine ways to lose a place or go unsaved. One integer, the epoch,
was a counter, a clock, a signature and a restore's rank. The rule of [the manual](../docs/positions.md#which-device-owns-a-position)
replaces it.

## The options

The hard part is not keeping four places but dropping one. A viewing must replace the place from which it continued, or ten
reloads fill the record. Yet the merge must be associative, the value bounded, and a save that the other viewing makes meanwhile must not vanish.
Only the last row was built. The others fell to a counterexample on paper.

| Design | Verdict |
|---|---|
| The four highest places, one for each viewing | A lawful merge, but it drops nothing, so reloads push the other device out |
| Each place names the save that it continued from, and hides it | Not associative. Once B is replaced by C, a lagging replica brings back the A that B had hidden |
| A tombstone in the old viewing's slot | No race, but tombstones take slots. Ranking them below live places is not monotonic, so not associative either |
| *Lines*: a viewing adopts the line of the place that it continues, and a record is each line's maximum, then the top four | Lawful, and our first choice. But A can be acknowledged in the line after B has read it and before B's write lands, and B's write then destroys that. A fence on the ticket fails when a third ticket hides B's. Forking A at every ticket lets reloads fill the record with A's copies |
| Revisions that several writers may share, with their lists united | Nobody duels. But one connection's promotion of save 5 hides another's acknowledged save 6 of the same viewing |
| **A list under a revision that has one author. Saves move only their own slot** | Chosen. The merge is a lexicographic maximum, with no tombstones. Dropping, reordering and making room are the author's free choice |

Every attempt to mend lines ended as a reservation followed by a write, which is one round of Paxos. Once that is paid for, the
lines do nothing. The common save stays one write, from any edge, because it names no revision: the replica applies it to the list that it holds.

The outline had said that a superseded viewing takes no ticket. It never gains the first place, but it does reserve a revision when it has no place in the list yet, or
finds a reservation that somebody abandoned.

## What it costs

| | 0.4.0 | Now |
|---|---|---|
| A value with one place | 48 bytes | 56, and 32 for each further place |
| A save on its way to a replica | 48 bytes | 35 |
| Writes for a start that saves nothing | 1 | 0 |
| For a first save, on an empty record or continuing | 2 | 2, but both after the first frame |
| For a first save over another place | 2 | 4, as it is kept before the ticket comes back |
| For each later save | 1, and 3 every ten minutes | 1 |

## What went wrong on the way

- **Two tabs in step.** In 0.4.0 each voided the other's ticket until both gave up. A reviser that is outbid now waits for the record to settle,
  for 1, 4, 9… rounds. The tabs of `Lockstep.TwoTabsThatStartTogetherAreBothSaved` pass at every distance.
- **Time as the ticket.** "A save goes first if its epoch is later than the first place's time" needs no state at the edge, and was tempting. But a save that is
  acknowledged while `erase` is delayed would then carry an epoch above the erasure, and go on saving. So an epoch moves only when its viewing becomes first, and time
  counts only for an epoch from before the shard was last in doubt.
- **A late answer to an update.** The client asked once more after a split vote, and wrote that answer back. It could show a list that only one replica had held when asked,
  while a reservation reached the others. An update is now asked until a quorum agrees. We found this by reading, and no seed has shown it.
- **A fifth place pushed out itself.** An independent tester (a model) saw it in 5 of 8 runs under load. Added second, behind its own browser's first place, it was that browser's oldest, and the
  player was told what an erased one is. The save in hand is now spared. Places behind the first were also ranked by when they were last first, so a laptop that had just paused went before older ones. They now go by time.
- **A seek was a press of Play.** Just after an erasure it would get a ticket and save. Now only Play is.

## What spin covers

`tests/model/run` tries every order of two devices and two edges. It took 31 s on a busy machine.

| Replicas | Saves | Faults | States |
|---|---|---|---|
| 5, with both devices playing | 2 | Two lost disks | 1.2 million |
| 5 | 2 | An edge dies, and its write arrives later | 0.4 million |
| 1, with pauses, presses and changes of edge | 4 | The same | 3.9 million |

Five replicas with pauses, changes of edge and two lost disks did not finish in 50 s, hence the split. `--deep` adds a save or a fault to each row, and found nothing in 6 to 8 million states each.
The script catches eight planted bugs, among them catching up from two peers and acknowledging
despite a reservation. It no longer checks that a lone device is acknowledged in the end, and has no third device, clock or erasure. `build/ownership_test`
has all but the erasure, in the production code, with edges' clocks that are an hour apart.
