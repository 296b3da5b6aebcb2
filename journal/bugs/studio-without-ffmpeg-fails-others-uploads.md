# A studio without FFmpeg failed others' uploads

**State:** fixed
**Cost:** if no studio can convert, uploads wait, and only the operator is told why

An independent tester (a model) found it. An upload failed while the sound studio was busy.

**Cause.** One studio could spend all three of an upload's attempts on its own fault.

**Fix.** A studio's own fault counts against no upload. It gives the upload back, and leaves it alone for a time that doubles from 4 s to 5 minutes. A studio whose every conversion is killed can still spend them, and the teacher can then try again.

**Test.** `test_a_studio_without_ffmpeg_fails_no_upload` in `tests/library/test_studio.py`.
