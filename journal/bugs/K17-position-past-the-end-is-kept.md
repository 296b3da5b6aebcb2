# A position past the end is kept as it was sent

**State:** open
**Cost:** none

An independent tester (a model) found it, and wrote this account. No fix has been tried.

**Trigger.** A save of frame 500,000 in a lecture of 90,000.

**Expected.** 90,000. The script also passes once that sentence is gone.

**Got.** `export` gives 500,000.

**Runs.** 3 of 3. The control passes: it saves 90,000.

**Cause.** Commit 1157c9af changed the code, and not the document.

**How ordinary.** Only with a player of one's own.

**Test.** `tests/open_bugs/cluster/K17-position-past-the-end-is-kept`, which is expected to fail.
