# A node that kept stalling or crashing kept its load, and nothing named it

**State:** partly fixed
**Cost:** three stalls in 9 s drain a node, also if they were the last. Newcomers have less room while it is out

An independent tester (a model) found four forms of it.

| Fault | What happened |
|---|---|
| An edge stalled for 300 to 550 ms every 3 s | It kept its viewers and got more, while 94% of them lost the rate |
| An edge stalled for 900 ms, or crashed, every 8 s | It lost all its viewers, and was handed them back each time |
| A stream server stalled every 3 s | Nothing named it, and `ConvoyLateFrames` blamed healthy edges |
| A replica took 450 ms for each sync | Nothing said so, and the restart of another then hurt students |

**Cause.** The director knew only whether a node was heard, and remembered nothing of its past.

**Fix.** Each node has [a score](../sick-nodes.md). The alert for late frames leaves out those that came late from a stream server.

**Still open.** Held packets are not charged to a replica, to a zone's only edge, or to [an edge with under eight lectures and networks](held-packets-name-no-edge-of-one-lecture.md). `convoy positions status` does not know of sickness.

**Tests.** `Sickness.*`, `Silences.*`, `SickNodes.*`, `BusyNodes.AreNotSick`, `DiskWrites.*`, and a case in `tests/shipping/alerts_test.yml`.
