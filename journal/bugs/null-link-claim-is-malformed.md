# A token with `"link": null` was refused

**State:** fixed
**Cost:** none

A lead of an independent tester (a model). Many libraries write null for a field that is unset, and 0.6.0 took such a token.

**Cause.** The claim had to be absent or a boolean.

**Fix.** Null counts as absent. Any other type is still malformed.

**Test.** `SignIns.ComeOnlyFromATokenThatIsMarkedAndDatedAsALink`.
