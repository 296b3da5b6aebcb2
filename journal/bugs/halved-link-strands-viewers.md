# A lone edge's halved link stays full, and a few who are shed never hear it

**State:** fixed in simulation, and kept in the few real runs that were made. See [the fix](#the-fix). Those who stay [still lose the rate](K17.md) at first
**Cost:** A node also refuses newcomers while a full queue drops its packets. After a collapse to a seventh, an edge may shed twice and keep a fifth of those who would fit

The audit's `letting-go` shows it, with 1,200 viewers. The link halves at 21 s, and must have settled by 31 s. [Jammed links](../jammed-links.md) has the design.
This comes from reading the code, twelve runs' summaries, and the full records of two of them. Nothing was run for it. Rows about the class count its 900 viewers.

| | Seed 3 | Seed 1 |
|---|---|---|
| Verdicts in the edge's log | One, reading 40% | One, reading 47% |
| Shed, all within a third of a second | 788 | 648 |
| Of the class, never told to go | 360 | 510 |
| Next to no save is answered within 120 ms | From 22 to 34 s | From 22 s to the end |
| The class's doubts in seconds 22, 28 and 35 | 400, 46, 0 | 416, 113, 67 |
| Streams that fed the class in seconds 20 and 35 | 1, 45 | 1, 226 |
| Stranded in the class | 1 | 6 |

**Cause of the redials: the link's queue stays full, and the edge judges only one that grows.** This queue holds about 134 ms and then drops packets. The traced viewers' messages and answers come in steps of that length.
`Room::look` finds trouble in `queueing()` or in late frames, and "a delay is no trouble". No second verdict came, even in 38 s of a full queue.
Players who hear nothing for about a second dial anew and recover onto new streams. Those are steered in small messages, which `Admission::look` forbids only while the guard is closed.
With seed 3, messages fell from 9 frames to about 5 while the queue was still full.

**Cause of the stranding: the edge repeats its word for only 6 s.** All seven were newer than the oldest who was let go, so they were due to go.
Six lost their feed at 21.9 s, and were next admitted at about 31.1 s, for saving alone. That fits two dials that each ran out after 4 s. The seventh was cut off for 8 s, from 24.1 s.
`Shedding::fate_of` gives `kGoes` only until `letting_go_until_`, here about 28.3 s. After that a recovery is just refused with `edge_full`, and the C++ player records no event for a refused recovery (`Viewing::on_refused`).
So the audit takes them for viewers who stayed. They are not hung: the one traced to the end asked again every 1 to 5 s, and its saves were acknowledged. By its code, the web player reports such a refusal.
The window is older than the pacer. It is missed only when the jam outlasts it.

**Guesses.**

- **Which change made the jam longer is not known.** Only summaries remain of the two earlier runs. Their slowest saves took 3.8 and 4.7 s, against 10 to 20 s in later runs that shed as many.
  But their generators lagged by 85 and 117 ms, against 16 to 34, so the conditions differed too.
- The pacer is a suspect. It leaves headers out, where the old sender counted them, and these frames have only 128 bytes. It counts no text either. No run was made without it.
- Seed 1 probably kept too many because its first second read about 55%. At `kHiccupCarries`, `fits_` jumps from 40 to 55%, which matches the numbers kept. The log gives only a later reading. That rule is old too.
- With seed 3, the frames that arrived do not account for a full link. Resent packets and retries may be the rest.

**Unlikely.** It stayed without the move of the schedules, and without the rules for victims and older viewers. The ticket for a timed-out save needs a slow store, and the store is not behind this link.

**The fix that I would make,** none of it tried:

1. Once a verdict has lowered the link's ceiling, count a shared delay with loss as trouble until the queue has drained. The guard then stays closed, and messages stay whole.
   If it stands for another 3 s, lower the ceiling by a step and shed again. The share of frames that got through is no guide by then, as those who dial anew are not fed. A merely longer route must still shed nobody.
2. Let go any owed recovery that is newer than `oldest_let_go_` and fits on no edge, however late it comes, but once for each connection. That would replace the timed `kGoes` and `kWaits`.
   The player should record a refused recovery. The audit would still rightly fail these viewers as let go late, so this is no cure without the first.
3. Count headers and text in the pacer, if alternate runs before and after 76acfc28 on quiet cores blame it.

**Test.** Only the audit's `letting-go`, at `--scale 0.3`. It has no `KnownBug` test. For the stranding, one would hold a shed viewer's dials up for 9 s, and expect `detached`.

## Seven more runs

Seeds 1 to 3 at `--scale 0.3` and 4 to 6 at 0.4 were kept. Seed 7 at 0.4 was far worse than the runs above: **the edge gave no verdict in 39 s.**
Frames fell to a quarter, 400 to 570 viewers were admitted anew each second at first, their streams filled 96% of the slots, and 1,346 were let go late for want of slots.

Two causes fit by reading. Viewers who dial the same edge anew count as victims, so `Room::expect_victims` can renew its patience without end. And their old connections leave `LinkWatch`'s sample before they show a rise.
The edge knows when a recovery replaces one of its own connections, and could count that as trouble instead. The runs that were to narrow the link got no cores, and nothing was changed.

## The fix

The simulator shows it too, once the link falls to 15%: with one seed of three, 81 viewers were still on a link for 15 at the end. A trace showed a backlog of up to 5 s and no trouble, as no connection lived to show two rises.

| Change | Test that fails without it |
|---|---|
| A backlog that stays deeper than 920 ms while bytes get through is trouble. This is what cured the simulation, and the other rows alone did not | `Shortage.ALoneEdgeWhoseLinkCollapsesShedsUntilTheRestFit` |
| So is a queue that cannot grow, and drops packets | `RoomOnAFullLink.StaysClosedWhileAQueueThatCannotGrowDropsPackets` |
| Victims put a verdict off only after 3 s with no trouble | `RoomOnAFullLink.GivesAVerdictThoughItsPlayersKeepDiallingAnew` |
| One who dials anew takes their place along, and is no victim | `AJammedLink.OneWhoDialsAnewKeepsTheirPlaceThoughTheRoomHasShrunk` |
| One who was due to go, and is not known to have heard it, is told however late they come | `AJammedLink.OneWhoWasDiallingThroughoutTheSheddingIsToldOnceThatTheyAreLetGo` |

[A rush on overstated links](../going-on-unsaved.md#a-link-that-stays-full) (K38) had the same cause. It stayed full with one seed of three, and now settles with six of six.
The audit's `letting-go` is now kept with seed 7 at `--scale 0.4`, and `letting-go-unsaved` with seed 2 at 0.3. `letting-go` with seed 1 at 0.3 **failed** by one window of one viewer, at 31.1 s. All three gave a verdict and stranded nobody, on a busy machine.
The verdict had been missing in about one run in seven, so a few runs prove little.
