# Recovery is late when a waking edge reports a quorum that is gone

**State:** open
**Cost:** none

Seed 807981 found it at c475f0f. Three recoveries took 3.05 to 3.09 s. It is the case of [K21](K21.md) that no scenario had shown.

**Cause.** An edge froze for 1.1 s, and the store lost its quorum meanwhile. On waking, the edge read the replies to its last probes. `Caller::probe` dates a reply by its arrival, and ignores it only after 2 s. So the director told all edges that one of them had just reached the store. Two successors in turn sent the victims away to be saved elsewhere, which cost a back-off. The next edge on their route was cut off, which cost 0.7 s more.

**What was tried.** Dating the reply by when the probe was sent mends the scenario, as does leaving out the held replies. It was not kept. The same date decides whether an edge reaches a shard at all, with 1 s allowed and probes 500 ms apart. By reading, a store that answers slowly would then seem out of reach, and its edges would turn to relays or be drained. That is worse than 0.4 s after four faults at once.

**Test.** `KnownBug.RecoveryIsLateWhenAWakingEdgeReportsAQuorumThatIsGone` is expected to fail.
