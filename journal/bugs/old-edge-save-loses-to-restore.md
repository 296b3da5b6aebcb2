# A restore overwrites a later save that an edge of 3915fcf made

**State:** open
**Cost:** none

An independent tester (a model) found it, in trying the latest fixes. The store had gone back in time during an upgrade.

**Cause.** An old edge counts its ticket up from the stored one, and `is_surely_earlier` takes that for the time of the save. Such a ticket lacks the hash in its last 16 bits, which could tell it apart.

**Fix.** None yet, and none was tried.

**Test.** None in the project yet.
