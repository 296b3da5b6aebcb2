# With no quorum, only a failure sends a viewer back

**The problem.** On a really shaped link, 10 of 35 viewers who had been let go went back, as the store lost its quorum just afterwards. No server had failed, so that broke the order.
Both players took every loss of frames for a failure. `going_back_test.cpp` shrinks a core or a link, and loses the quorum at five moments from 7 s before to 4 s after.
It showed that the known issue was too narrow: the two seconds did not matter.

| What shrinks | Most rewinds in a run, before | After |
|---|---|---|
| A lone edge's core, to half | 35 | 0 |
| A lone edge's link, to half | 28 | 0 |
| The link of one edge of three, to 40% | 19 | 0 |
| A lone stream server's core or link, to half | 34, 29 | 0 |
| A lone edge's link, to 15% | 118 | Some. 5 in the last build that counted them |
| The link of one edge of three, to 15% | 55 | About 50 |

**The choice.** An edge can explain a stall: by letting a viewer go who is no victim, or by the new message `overloaded`. It sends that to all at a verdict, and before a failed save's answer within 10 s of a backlog.
With a quorum nothing changes. Without one, an explained stall ends by going on unsaved, as every other viewer does meanwhile. No edge can explain another's silence, a closed connection or an `interrupted`.

**Not built.**

- Never saving with such a recovery. It is simpler, but a true victim who was wrongly excused would then go on unsaved although the store was well.
- Having the edge answer with tickets. That would mend old players too, but they would stand still until the quorum was back, and another edge would know nothing of it.

**What failed.** Speaking only after a verdict left 70 and 118 rewinds on the collapsed lone edge. Telling everybody at the first backlog saved only a sixth of those on one edge of three, and would cost a burst at each hiccup.
Taking any backlog for overload excused a cut of 0.7 s, in seed 4401031 and probably 4403431. It now takes a closed guard too.

**Left.** A path that is silent for 1.1 s before any word gets through is, to the player, a cut, for which the fourth promise demands going back. A student's own outage is the same by reading.
An edge that freezes within 10 s of its overload is wrongly excused, and with no quorum its viewers go on unsaved. The players of 0.4.0 go back as before.
With [the second save gathered](a-cheaper-night.md#newcomers-forced-the-stores-syncs) again, for one trial, that test sent nobody back where it had sent 17. The trial was not run without the fix, and the save is still prompt.

**A changed test.** `random-faults.test.ts` demanded an acknowledgement after every `detached`, which with no quorum is the bug. It now excuses the one frame at which a viewer was let go, if the store lacked its quorum during that stall.

## A link that stays full

A rush of 30 times what three edges' overstated links carry sent viewers back with a healthy store. An edge's saves timed out behind its own frames, while its room, which watches only viewers on streams, saw no backlog.
So it said `no_quorum`. Its `overloaded` did not help viewers whose stall had begun elsewhere or with `edge_stalled`, and it lapsed 10 s after the last backlog that the room saw.

Its witnesses knew better. Now an overloaded edge also counts as backlogged while one of them has said, in the last 3 s, that it reaches the store. It then answers with tickets, and stays overloaded.

| Further evidence of a backlog | Seeds with rewinds | Rewinds |
|---|---|---|
| None | 7 of 100 | 580 |
| `others_can_save`, or no server echoes orders in time | 2 of 100. A witness's delayed answer is too old for it | 19 |
| Most servers echo late | 4 of those 7 | 439 |
| A witness's last word | None of 100, but seed 117 of 61 more | 4 |
| **The same, which also renews the overload** | None of 200 | 0 |

**Left.** The links still stay full, with seed 8 for the whole minute, and viewers stall. A lone edge has no witness, though 30 seeds sent nobody back there.
An edge that is cut from the store within 10 s of an overload counts as overloaded until the cut ends. If a witness dies with the quorum just after its word, an overloaded edge says `no_quorum` up to 3 s later.
Those two are by reading. No real processes were run.
