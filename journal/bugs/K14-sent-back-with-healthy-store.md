# After a lone edge's outage, a distant store was called `no_quorum`

**State:** partly fixed
**Cost:** if the store really lacks its quorum then, going back takes up to 1 s longer

An independent tester (a model) showed it. The replicas were 50 ms away, and could not be dialled anew in 300 ms.

**Cause.** A victim's save gets only 300 ms in a known outage, and the edge took its own for the store's.

**Fix.** For a second after it last heard no stream server, a lone edge answers a failed save with a ticket. Other edges go by their witnesses.

**Test.** `Failure.AnEdgeThatHasJustBeenCutOffDoesNotBlameTheStore`.

**Left, by reading.** Several edges that are all cut off together have no witness that knows better.
