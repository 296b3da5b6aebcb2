# Edges give new streams to a server that keeps stalling

**State:** fixed, but for lectures from a bucket

**Cost:** for 10 s after a stall, the other servers of the zone take the new streams, as far as they have room

[Simulated stalls](../refusals-with-room.md#stalls) showed it, and so did [a night on separate machines](../zones-on-separate-machines.md). Those streams' viewers are interrupted if a later stall lasts about 700 ms.

**Cause.** A server was suspect only until 40 ms after its silence had ended.

**Fix.** A server that was out of touch for longer than the covered delay comes last in its zone for 10 s. It still takes what no other has room for.

A first attempt did that for any server that was overdue, which cut interruptions from 152 to 61. It was left out as a test of a rush then had rewinds, which were [another bug's](../going-on-unsaved.md#a-link-that-stays-full).
Busy machines are often overdue for a moment, so this one needs a longer silence. Those figures were not measured again.

**Left.** A lecture from a bucket stays with the servers that cache it, as a cold cache can refuse a start at once. It leaves one that stalls often enough to be [sick](../sick-nodes.md), which was run only with synthetic lectures.

**Tests.** `Stalls.AServerThatKeepsStallingGetsNoNewStreamsUntilThatEnds` and `Rate.AServerThatHasJustStalledGetsNoNewStreams` fail without the fix. `Stalls.AServerThatHasJustStalledStillTakesWhatNoOtherHasRoomFor` guards against it.
