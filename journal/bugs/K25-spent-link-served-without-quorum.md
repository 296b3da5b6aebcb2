# Without a quorum, an edge played on for a spent link

**State:** partly fixed
**Cost:** in an outage, a read every 5 s for each connected bare token

An independent tester (a model) found it. The connection stayed even after the store was back.

**Cause.** A failed read counted as "unused", and dropped what the remaining replica had said.

**Fix.** One replica's word that a link was opened is enough. Without any, the edge asks again while the connection lasts. It serves the token meanwhile, as playback without a quorum is a promise too, and it cannot tell that token from a page's own.

**Test.** `SignIns.OneReplicasWordClosesASpentLinksConnection` and `AnEdgeAsksAboutALinkUntilTheStoreAnswers`. Both fail on 0.5.0.
