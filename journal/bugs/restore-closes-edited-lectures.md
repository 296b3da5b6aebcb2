# Restoring a bucket closes each lecture that was edited since for 32 s

**State:** open
**Cost:** none

An independent tester (a model) found it, in trying [the fix](lagging-reread-undoes-change.md) that caused it. 3915fcf does not have it. `older-read-closes-lecture` has the same cause: a read that lags by two edits closes the lecture for as long as it lags.

**Cause.** An answer that goes back leaves the entry marked as outdated, so the description in hand is withheld. Refusing may be right, as the node knows of a newer one, but the manual says otherwise.

**Fix.** None yet. The earlier fix stays, as the bug that it mended opened closed lectures.

**Test.** None in the project yet.
