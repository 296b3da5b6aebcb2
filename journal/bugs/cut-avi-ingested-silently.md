# An AVI file that was cut between two chunks was shortened with no warning

**State:** fixed
**Cost:** Ingest reads the head of each chunk of an AVI file once more. The time was not measured.

An independent tester (a model) found it. Of 20 s, 4 or 12 were stored, with exit 0 and no warning.

**Cause.** The only sign in use was FFmpeg's complaint of a torn packet.

**Fix.** A file that ends before its list of packets is stated to end counts as damaged, which gives a warning. The list's size is used and not the whole file's, so that a cut in the index, which loses nothing, gives none. A file that was written to a pipe states no size.

**Since 0.5.0** it is refused.

**Test.** `IngestTest.AnAviFileThatIsCutBetweenTwoChunksIsRefused`.
