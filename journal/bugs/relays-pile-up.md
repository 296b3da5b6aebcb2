# Two relayed links came to share a stream server, whose crash then broke the rate

**State:** fixed
**Cost:** a link that shares a relay asks a free one once a second, until it has moved

An independent tester (a model) found it, in trying the latest fixes. Viewers of a cut-off edge lost about 6% of the rate, and nobody was sent back.

**Cause.** `Caller::try_detour` took the next relay whatever the shard's other links used, and nothing spread them again.

**Fix.** A link asks the relay with the fewest of its shard's links, and moves when another has fewer. It keeps the old link until the new one is open.
With two servers one must carry two links. So a relay that closes is now replaced at the next retry of a save, not a second later. One that freezes still costs that second.

**Tests.** `Relays.SpreadOutAgainWhenOneIsBackSoThatNoneIsNeeded` and `Relays.OneThatCrashesWithTwoLinksIsReplacedAtOnce`.

A reader suspected that they would pile up again in a second cut, as the list of relays that were asked is never cleared. `Relays.SpreadOutInASecondCutTooThoughItReachesOneReplicaAfterAnother` did not show that: the list counts only for a silent link.
