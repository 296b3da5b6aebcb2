# A link that was used after the backup opens again

**State:** fixed
**Cost:** a restore into a new store shuts unused links too. An edge with unexpired used links reads up to eight records a second, and keeps up to 3.2 MB on its disk

Shown by an independent tester (a model). The store was lost, a backup was restored, and the link signed somebody in again. Its token also works in a player.

**Cause.** Only the store knows which links were used, and edges cannot write to the ledger.

**Tried, and undone.** `restore` stored the time, and a link with no record opened only if it was issued since. That shut
[every link without an `iat`](restore-shuts-links-without-iat.md), and [all new links after a restore under fast clocks](restore-under-fast-clock-shuts-links.md).
A better choice of clock would not do: a new link from a platform whose clock is slow has the same claims as an old one. A fix needs a record of each use that outlives the store.

**Fix.** The edge that opens a link keeps its name and expiry on its own disk, as it keeps sign-outs. No clock is compared with another. It refuses that token at once, with or without a store.
Each second it asks the store about a few of its links, the later ones more often, and on one miss it gives back all that the store lacks. Waiting for a new store's name instead would have missed a lost shard.
For those seconds, and while that edge is down, another edge still opens the link.

**Test.** `SignIns.TheEdgeThatOpenedALinkKeepsItSpentThroughTheLossOfTheStore`.

**The rest.** If that edge's folder was lost too, no disk held the use. So the cut-off that was undone above is back, with both objections met: a link must now have an `iat`, and `restore` prints the time, which `convoy links --refuse-until` moves either way.
A wrong clock then costs a new link. `SignIns.ARestoreIntoANewStoreShutsEarlierLinksUntilTheOperatorMovesTheTime` loses every disk.
