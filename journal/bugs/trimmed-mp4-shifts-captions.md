# A lossless trim made all the captions of an MP4 file early

**State:** fixed
**Cost:** a file of several edits draws a warning, and its captions are read as before

An independent tester (a model) found it, in trying [the fix for Matroska](trimmed-mkv-shifts-captions.md). Four cuts of four were early by 0.5 to 5 s, with no warning. 3915fcf has it too.

**Cause.** FFmpeg's reader drops the sample in which an edit begins, and gives the next one the edit's time. A text sample may last minutes.

**Fix.** The track is read with FFmpeg's simple handling of edits, on the file's own clock, less the file's start. That handling ignores all edits but the first, so a file with several is read the old way, with a warning.

**What failed.** The simple handling alone was a second late, as FFmpeg then counts from the key frame before the cut.

**Tests.** `TrimmedCaptions.StayInStepInMp4` and `…AreDoubtfulInAnMp4FileOfSeveralEdits` failed without it.
