# A key file that is cut at a line's end throws students out

**State:** open
**Cost:** none

Shown by an independent tester (a model). After a rotation, a copy of `token.keys` broke off just before the new key. The edge closed that key's connections until the file was whole again. One length in 74 does that.

**Cause.** Such a file has the same bytes as one from which an operator has deleted the newest key.

**Tried, and undone.** Refusing every file that is only the start of the last one mended it. But a leaked key that was deleted by hand then stayed valid, which is worse.
A closing line in the file would tell the two apart, and break scripts that take the signing key from its last line.

**Test.** `Tokens.KnownBugAFileThatIsCutAtTheEndOfALineIsTaken`.
