# When a cut of the store heals for all edges at once, the director drains some of them

**State:** fixed
**Cost:** while a shard is cut off, each edge dials its silent replicas twice a second

An independent tester (a model) found it. Two replicas were cut off from six edges for 0.9 to 3.9 s. An edge was drained after 11 of 95 outages with no viewers, 1 of 29 with 12 to 15, and none of 14 with 60.
Frozen replicas gave none in 52. 3915fcf has it too, and there it caused six handovers. No promise about playback or places was seen to break.

**Cause,** by reading. The director allows edges to disagree about a shard for 1 s. A probe or a dial that the cut swallowed waits out TCP's backoff, and no other is sent meanwhile.
Only an edge with a read or a save waiting dials anew, so a quiet one may learn over a second after another.

**Fix.** Each roll call of a shard that is out of reach dials its silent replicas anew, as a waiting save does. This was checked in simulation alone.

**Test.** `Stranded.NoHealthyEdgeIsDrainedAsACutOfTheStoreHeals`. One edge's held messages go at once, and the others' a second later. With no such backoff nobody is drained.
Only 2 of 40 moments of healing showed it, so the test tries 50.
A first scenario held every edge's messages equally and gave one edge a viewer, and did not show it.
