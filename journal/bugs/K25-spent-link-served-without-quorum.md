# Without a quorum, an edge played on for a spent link

**State:** partly fixed
**Cost:** in an outage, a read every 5 s for each connected bare token

An independent tester (a model) found it. The connection stayed even after the store was back.

**Cause.** A failed read counted as "unused", and dropped what the remaining replica had said.

**Fix.** One replica's word that a link was opened is enough. Without any, the edge asks again while the connection lasts. It serves the token meanwhile, as playback without a quorum is a promise too, and it cannot tell that token from a page's own.

**Test.** `SignIns.OneReplicasWordClosesASpentLinksConnection` and `AnEdgeAsksAboutALinkUntilTheStoreAnswers`. Both fail on 0.5.0.

**Later.** The edge that opened a link [now remembers it](K26-spent-link-opens-after-restore.md) through a restart, and needs no store for it.

**What is left** has no fix. Take an edge that reaches no other node, and a bare token that it has never seen. Whether or not another edge has opened that token as a link, this one has received the same bytes, so it must answer both cases alike.
To refuse would stop every page's own player in an outage. A claim that marks links would tell them apart, but no existing link has one. A sign-out that such an edge has not heard of is the same case.
`KnownBugOfSignIns.AnEdgeThatReachesNoReplicaServesALinkThatWasSpentAtAnother` shows it, and that the connection ends with the outage.
