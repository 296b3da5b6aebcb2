# A link that was used after the backup opens again

**State:** open
**Cost:** none

Shown by an independent tester (a model). Only the store knows which links were used, and edges cannot write to the ledger.

**Not yet tried.** `restore` could store the time of the loss, and edges could refuse every link that was issued before it or has no `iat`.
That voids unused links too, and leaves open the time between the new store's founding and the restore.
