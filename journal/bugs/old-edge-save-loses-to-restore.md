# A restore overwrote a later save that an edge of 3915fcf made

**State:** fixed
**Cost:** an old edge takes two more rounds for a viewing's first save under a new edge's ticket

An independent tester (a model) found it, in trying the latest fixes. The store had gone back in time during an upgrade.

**Cause.** An old edge counts its ticket up from the stored one, and `is_surely_earlier` took that for the time of the save.

**Fix.** Only a ticket with the key's hash in its last 16 bits tells the time. That alone was not enough: a tab can bring such a ticket to an old edge, which saves under it at any age.
So a replica outbids a signed ticket whose save was not proposed. The old edge then counts up a ticket of its own before it acknowledges.

**What is left.** If the replicas are put back to 3915fcf too, nothing outbids such a tab's ticket. A counted ticket has the hash by chance once in 65,536.

**Test.** `WentBack.ARestoreKeepsWhatAnEarlierReleasesEdgeSavedSince` has both cases.
