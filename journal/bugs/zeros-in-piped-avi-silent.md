# Zeros in an AVI file that was written to a pipe lose that part unnoticed

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in trying [an earlier fix](zeros-lose-recording-silently.md). Of 375 frames, 249 were stored.

**Cause.** Such a file does not state where its packets end, so the check cannot tell its zeros from padding after the end.

**Fix.** Zeros where a chunk should begin are damage, by [one walk of its parts](../ingest-framing.md).

**Test.** `IngestTest.ZerosInAnAviFileThatWasWrittenToAPipeDrawAWarning`.
