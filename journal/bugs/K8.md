# An edge that started while one shard was down served no shard

**State:** fixed
**Cost:** see [lost-shard-flips-issuer](lost-shard-flips-issuer.md)

Known from [the design](../issuers.md). An independent tester (a model) showed it (`known-K8`): 0 of 8 students of the healthy shard could continue.

**Cause.** The edge needed the one first-issuer record. **Fix.** [Any shard's copy](lost-shard-flips-issuer.md) will do.

**Test.** `Issuers.OneShardsOutageOrLossTouchesOnlyItsOwnStudents`, which fails without the copies. The script and its control exit 0.
