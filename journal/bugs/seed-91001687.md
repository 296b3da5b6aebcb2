# A dead relay held up an edge for a second, and its victims went back

**State:** fixed for a relay that refuses the dial. One that is frozen or cut off still costs that second

**Cost:** up to ten refused dials a second for each replica that an edge cannot reach, while the relays that it asks are dead

Seed 91001687 found it at 5d30f335. Of five replicas, one had a full disk and one an old one, so a quorum needed all the others. An edge was cut off from those three, and took the victims of an edge that was killed.
Nine viewers went back, although the store had its quorum.

**Cause.** It asked the dead edge to relay one replica's link. The dial was refused at once, but the next relay was asked only after the usual second, just past the saves' deadline.
That pause spares the relays' handshakes in an outage of the store, and a dead relay makes none.

**Fix.** After a dial that never opened, the next relay is asked within 100 ms.

**Tests.** `Relays.ThoseThatRefuseTheDialDoNotHoldUpTheSearch` and `Simulation.ADeadRelaySendsNobodyBack` fail without the fix.
