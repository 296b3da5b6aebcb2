# After an edge's own outage, viewers went back although the store was healthy

**State:** fixed
**Cost:** none

**Found by** an independent tester (a model). After 1 to 3 s without a network, 9 or 10 of 10 recovering viewers were rewound, in 3 of 11 outages.

**Cause.** The edge's links to the store sat out TCP's back-off, and a victim's save gets only 300 ms in an outage that the edge knows of.

**Fix.** While a batch waits for a shard that is out of reach, the client dials it anew ten times a second (`Caller::insist`), so those 300 ms test the
network as it is now. A longer deadline would have broken the 3 s of recovery in a real outage. A link is given up only if TCP shows that nothing is
acknowledged, since a long answer on a slow link is silent too.

**Test.** `OneFault.AVictimIsSavedAsSoonAsItsEdgesNetworkIsBack`, with a simulated back-off, failed before. In the script nobody went back in 14 outages, and its control exits 0.

**What is left.** A new link and a save must fit in the 300 ms, which they would not with a store that is tens of milliseconds away. That was not measured.

## A test that passed by luck

The new random draws failed `Replication.OneFaultyReplicaCausesNoPause` with 6.001 ms. Its limit was 5 ms in effect, and a write with no pause can take two
messages of 1 ms and two syncs of 2 ms. At 3915fcf the same loop failed for 8 of 30 seeds. Its disks now sync within 1 ms and its limit is 4 ms, which is that
sum exactly.
