# A disk that was full for a moment left HLS with a part of its sound

**State:** fixed

**Cost:** none

An independent tester (a model) found it. The published playlist named 900 s, and its file held 176 s.

**Cause.** FFmpeg's HLS muxer passes over failed writes, and only the pictures were checked.

**Fix.** Each playlist must have its end mark, and its ranges must add up to its file's size. Otherwise nothing is published, and the copies stay due.

**Test.** `CopyingTest.HlsThatWasNotWrittenWholeIsNotKept`.
