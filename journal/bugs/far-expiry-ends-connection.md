# A token that expires in the far future could have its connection closed

**State:** fixed
**Cost:** none

Found by reading [the fix](K36-connections-outlive-tokens.md) that ends connections a day after their tokens. An `exp` such as 2^53 overflowed the time left.

**Fix.** That time is bounded, at about 35,000 years.

**Test.** `LastCalls.ATokenThatNeverExpiresEndsNothing`.
