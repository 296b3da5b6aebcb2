# Plays were refused when a cut-off director returned

**State:** fixed
**Cost:** if most nodes really died and one returns, the dead are in the map again for up to 19 s

An independent tester (a model) found it. After a cut of over 19 s, edges refused plays with 40% of the slots free, and moved streams onto a few servers.

**Cause.** The nodes rejoined one by one, and each partial map was published.

**Fix.** When a process returns that was given up together with most others, all of those are put back while they redial.

**Test.** `Directors.ThatWereCutOffPutAllNodesBackAtOnce`. It failed with the fix taken out.

The script and its control exit 0.
