# A link that was used after the backup opened again

**State:** partly fixed
**Cost:** a restore voids unused links too, and from then on a link needs an `iat`. Opening a link takes one more read, perhaps of another shard

Shown by an independent tester (a model). The store was lost, a backup was restored, and the link signed somebody in again.

**Cause.** Only the store knows which links were used, and it took having no record for "unused".

**Fix.** `restore` first stores the time. A link with no record opens only if it was issued since. Every restore does so, as one into the same store cannot tell whether a shard has gone back.

**Test.** `LinksAfterARestore.OpenOnlyIfTheLostStoreCannotHaveSeenThem`.

**What is left.** Until the restore, the new store looks like a new installation, and opens the link. And the link's token, copied into a player of one's own, works until it expires.
Nothing tells it from the tokens that course pages give their players, so refusing it would end every such viewing at each restore. Retiring the tokens' key closes both.
`tests/open_bugs/cluster/K26-spent-links-token-plays-after-restore` shows the second.
