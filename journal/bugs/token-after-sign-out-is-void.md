# A token from just after a sign-out was void

**State:** fixed
**Cost:** `convoy sign-out` takes a second longer

An independent tester (a model) found it. The platform signed it in the same second.

**Cause.** Its `iat` is in whole seconds, so it read as earlier.

**Fix.** The command returns only when that second is over. Rounding the sign-out down would spare earlier tokens.

**Test.** `CoursePlatform.ATokenInWholeSecondsWorksAsSoonAsASignOutHasReturned`. It fails on 0.5.0.
