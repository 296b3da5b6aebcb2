# Recovery was late when a waking edge reported a quorum that was gone

**State:** fixed
**Cost:** after an outage of the store, an edge may report a shard back up to half a second later. At a round trip of about half a second to the store, [`status` can call a shard unreached while it saves](distant-shard-reported-out-of-reach.md)

Seed 807981 found it at c475f0f. Three recoveries took 3.05 to 3.09 s. It is the case of [K21](K21.md) that no scenario had shown.

**Cause.** An edge froze for 1.1 s, and the store lost its quorum meanwhile. On waking, the edge read the replies to its last probes. `Caller::probe` dated a reply by its arrival, and ignored it only after 2 s. So the director told all edges that one of them had just reached the store. Two successors in turn sent the victims away to be saved elsewhere, which cost a back-off. The next edge on their route was cut off, which cost 0.7 s more.

The same news could make the director drain every other edge for a moment, as they seemed to have lost a shard that one still reached.

**Fix.** A probe keeps both times. What an edge tells the director goes by when it asked, which is true however long the reply was held. Its own waits, relays and redials still go by the arrival.

**What failed.** Dating by the question alone mends the scenario too. But a victim's save then gets less time the slower the store is. With a round trip of 400 ms and a disk that takes 350 ms, 8 of 48 such saves failed, though the shard had its quorum.

**Tests.** `OneFault.AnEdgeThatWasDeafTakesHeldAnswersForNoNewsOfAQuorum` and the first two of the suite `DeafEdge` fail without the fix. `OneFault.AShardThatAnswersSlowlyStaysInReachAndSavesEveryVictim` fails with the first attempt.
We delayed the store's answers to one edge by 0.2 to 1.4 s. With the fix or without, it is never stranded up to 0.5 s, at times from 0.6 s, and for good past 1 s. `DeafEdge.OneWhoseAnswersAreOnlySlowIsNotStranded` keeps the first.
