# A new platform key under the old id was not fetched

**State:** fixed

**Cost:** Bad signatures, like unknown keys, can make an edge fetch the keys every 2 s, and such a launch waits that long for its refusal.

Found by an independent tester (a model). After a rotation with no `kid`, or the same one, launches failed for up to five minutes.

**Cause.** Only `unknown_key` brought a fetch forward.

**Fix.** `bad_signature` does too.

**Tests.** `CoursePlatform.ReplacesAKeyUnderItsOldIdAndThenWithdrawsIt` fails against 3915fcf.

**Scripts.** `new-key-same-kid-refused` exits 0, and its control 0.
