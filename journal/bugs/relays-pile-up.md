# Two relayed links come to share a stream server, whose crash then breaks the rate

**State:** open
**Cost:** none

An independent tester (a model) found it, in trying the latest fixes. Viewers of a cut-off edge lost about 6% of the rate, and nobody was sent back.

**Cause.** `Caller::try_detour` takes the next relay whatever the shard's other links use, as in [relay-choice-sticks](relay-choice-sticks.md).

**Fix.** None yet, and none was tried.

**Test.** None in the project yet.
