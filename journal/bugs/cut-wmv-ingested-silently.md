# An unfinished copy of a WMV or WMA file became a short lecture

**State:** fixed
**Cost:** none

An independent tester (a model) found it. Of 20 s, 6 were stored, with exit 0 and no warning. 3915fcf does so too.

**Cause.** FFmpeg passes over the header's length if the file's size is over 5% from the stated one, so there was no length to check.

**Fix.** Where FFmpeg gives no length, a file that is smaller than its header states is refused. A live stream's header states nothing.

**Test.** `IngestTest.RefusesTruncatedFiles` failed without the fix, for both kinds.

**Since 0.5.0** cut AVI, WAV, W64 and CAF files are refused too, by [one walk of its parts](../ingest-framing.md). `IngestTest.AFileThatIsALittleShorterThanItSaysIsRefused` tests it.
