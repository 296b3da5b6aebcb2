# With no quorum, the last edge sends its victims to a failed one

**State:** fixed where the failed edge had already failed that viewer

**Cost:** with no quorum and only one edge that works, victims go on after 3.1 to 3.3 s, where 3 s is promised

Seeds 94015451 and 94002692, the second with memory at the edge, found it at 8b048f88. Both show it at 5d30f335 too. Each has two edges, of which one is frozen or deaf, and a store with no quorum.

**Cause.** The edge that works hears neither the store nor another edge, and so [takes itself for cut off](severed-or-alone.md). It lets a victim go with `edge_stalled`.
The player asks the failed edge, waits 700 ms, and returns. Its save then waits for the missing quorum again, about a second in the first seed.
In the second, the save got a ticket, and the viewer was detached once more while its repeat was unanswered. One viewer of each seed was traced.

**Fix.** A player gives an edge that has just failed it 150 ms and a handshake, and then asks the next. That mends 94015451. In 94002692 the deaf edge was new to the viewer, who still needs 3.1 s.

**Test.** "an edge that has just failed soon gets a rival" in `tests/scenarios/failures.txt` fails in both players without the fix. What is left has only its seed.
