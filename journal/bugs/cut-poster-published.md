# On a nearly full disk, ingest published an empty poster

**State:** fixed
**Cost:** none

An independent tester (a model) found it. The drafts' disk had room for all but the poster.

**Cause.** That of [export-on-full-disk](export-on-full-disk.md).

**Fix.** The same.

**Test.** `IngestTest.AnOutputThatFfmpegCouldNotFinishIsAFailure`. It failed before the fix. The script and its control exit
0.
