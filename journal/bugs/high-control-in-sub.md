# U+0085 was accepted in a name

**State:** fixed

**Cost:** A student or course whose id has a character from U+0080 to U+009F is now refused.

A lead of an independent tester (a model). Only ASCII control characters were refused.

**Fix.** The others are too.

**Tests.** A new case of `Tokens.RefuseBadClaimsEvenIfSignedAndSayWhy`.
