# Stopping all edges together in an upgrade sent viewers back

**State:** fixed, if the last edge has room for all viewers
**Cost:** an upgrade restarts the directors first. One edge carries every viewer for some seconds

Shown by an independent tester (a model). All three edges got SIGTERM in the same moment. None ended for 20 s, in which nothing was saved. One then closed on its viewers, whom only old edges with no quorum could take.

**Cause.** Each edge saw all others draining, so it had nowhere to hand its viewers, and waited for its turn to crash on them.

**Fix.** The edges that stop in an upgrade are the old program, so the mend is in the director. It shows one of them as staying until another is back. The others hand their viewers to it and end at once.
Several cannot stay, as each would see the other as its refuge. If that one is full, they take turns as before.

| 150 viewers, from 0.6.0, three runs each, in turn | Sent back | Rate violations | All edges upgraded after |
|---|---|---|---|
| Before | 50, 40, 40 | 85, 58, 54 | 23 s |
| After | 0 | 0 | 9 s |

**Tests.** `Stampede.EdgesThatAreAllToldToStop…`, both. `--together` tries it in the rehearsals of an upgrade.
