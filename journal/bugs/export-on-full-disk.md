# On a nearly full disk, `export` confirmed an unplayable file

**State:** fixed
**Cost:** an export is read back once

An independent tester (a model) found it. Two scripts of this name show it. The file had no `moov` box.

**Cause.** FFmpeg 5.1 exits with 0 when only an output's last write fails.

**Fix.** Every run of FFmpeg fails on such a message, and gives the system's reason. An export is also read back, and its
pictures and sound are counted.

**Test.** `IngestTest.AnOutputThatFfmpegCouldNotFinishIsAFailure`. It failed before the fix. Both scripts and their controls
exit 0.

No test fails if only the counting is taken out.
