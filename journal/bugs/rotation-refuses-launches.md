# Launches failed while a new key was on its way to the edges

**State:** fixed

**Cost:** A launch's token grows by about 80 bytes for each earlier key in the file, up to four.

Found by an independent tester (a model). An edge that had the new `token.keys` launched students, and the others refused their
tokens. The page then stayed refused.

**Cause.** The last key signs as soon as one edge has it.

**Fix.** A launch's token also carries signatures by the earlier keys. An edge that does not know the token's key accepts the
signature of its own newest key. Where a key has been retired, the newest is a later one, so its tokens are void as before.

A second command to switch the new key on would have broken the documented steps, and a waiting time would be wrong for any slower
copy. If the old key is retired before the first copy, as after a leak, launches can still fail until every edge has the file.

**Tests.** `Tokens.OfALaunchWorkWhereANewKeyHasNotArrivedButNotOnceItIsRetired` failed before the fix. The script and its control
exit 0.
