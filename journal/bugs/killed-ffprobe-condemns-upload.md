# A killed ffprobe condemned a good upload

**State:** fixed
**Cost:** none

An independent tester (a model) found it. The upload failed as "not a recording". A killed extraction of subtitles left them out.

**Cause.** Death by a signal looked like a refusal, and the wording decided whose fault it was.

**Fix.** It has a type of its own, which ingest does not take for a bad track, and which the confined process passes on. It is tried three times, since the file's own need for memory may be the cause.

**Test.** `Program.ThatIsKilledHasNotRefusedItsInput`, and `test_a_killed_ffprobe_is_not_the_files_fault` in `tests/library/test_studio.py`.
