# A file that was replaced during its conversion was never ingested

**State:** fixed
**Cost:** ingest reads each file twice more

An independent tester (a model) found it. The lecture had the old take and the new file's digest, so lists called the new one
`present`.

**Cause.** The digest was taken by path, after the conversion.

**Fix.** It is taken before and after, and a difference refuses the file. A list also checks that it is the digest by which
it judged the row.

**Test.** `IngestTest.AFileThatChangesWhileItIsConvertedIsRefused`. It failed before the fix. The script and its control exit
0.
