# After a start, a node asks a throttling store without end

**State:** open
**Cost:** none

An independent tester (a model) found it, in trying [the fix](lagging-reread-undoes-change.md) that caused it. 3915fcf does not have it. With 50 requests a second allowed, it made 190, called the library unreadable, and refused 4 of 30 cold starts.

**Cause.** The log's 200 lectures are read as one batch, and one refusal discards every answer. The tester suggests keeping those that came, and taking no failed suspicion for an outage.

**Fix.** None yet. The earlier fix stays, as the bug that it mended opened closed lectures.

**Test.** None in the project yet.
