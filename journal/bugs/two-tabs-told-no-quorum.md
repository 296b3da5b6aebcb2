# Two tabs that start together on a fast path are told `no_quorum` by a healthy store

**State:** fixed by [kept places](../kept-places.md)
**Cost:** One tab's first save is acknowledged on its retry, within 1.5 s. Nothing is lost

An independent tester (a model) found it, in trying [the fix for outbid tickets](ticket-duel.md). Two tabs of each of 200 students started within 20 ms, over a stored place. Two runs had 3 and 5 such answers, and a run with tabs 2 s apart had none.
It needs one edge and a round trip of about 5 ms or less. 3915fcf gave no such answer, but its slowest first acknowledgement took 10 s.

**Cause,** by reading. One tab's save is stored, but the other's ticket in the same batch spoils its acknowledgement. It renews and writes again, which changes the save's `version`, so the offer that the other took up no longer counts.
Each new offer ends a save and starts that writer's count of tickets again, so it never reads first. The first writer runs out of tickets.

**No fix was tried,** as it was found after the code was frozen.

**Test.** `KnownBug.TwoTabsThatStartTogetherAreToldNoQuorumByAHealthyStore`. Its tabs are both saved when they start ten batches apart.
