# Plays were refused when a cut-off director returned

**State:** fixed
**Cost:** see [the second fix](dead-edges-return-to-map.md)

An independent tester (a model) found it. After a cut of over 19 s, edges refused plays with 40% of the slots free, and moved streams onto a few servers.

**Cause.** The nodes rejoined one by one, and each partial map was published.

**Fix.** When a process returns that was given up together with most others, all of those were put back while they redialled. That [routed students to dead edges](dead-edges-return-to-map.md), so a returning edge now keeps its own map instead.

**Test.** `Directors.ThatWereCutOffGiveNoEdgeAMapOfTheFirstFewToReturn`. It failed with the fix taken out.

The script and its control exit 0.
