# A link that was used after the backup opens again

**State:** open
**Cost:** none

Shown by an independent tester (a model). The store was lost, a backup was restored, and the link signed somebody in again. Its token also works in a player.

**Cause.** Only the store knows which links were used, and edges cannot write to the ledger.

**Tried, and undone.** `restore` stored the time, and a link with no record opened only if it was issued since. That shut
[every link without an `iat`](restore-shuts-links-without-iat.md), and [all new links after a restore under fast clocks](restore-under-fast-clock-shuts-links.md).
A better choice of clock would not do: a new link from a platform whose clock is slow has the same claims as an old one. A fix needs a record of each use that outlives the store.
Retiring the tokens' key shuts these links.

**Tests.** `K26-spent-link-opens-after-restore` and `K26-spent-links-token-plays-after-restore`, in `tests/open_bugs/cluster`, show it.
