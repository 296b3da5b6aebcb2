# A viewer got frames of another recording than the one admitted

**State:** fixed

**Cost:** none

Found by an independent tester (a model). Two students waited for a frame of recording A. After `lectures replace`, one asked for B and was refused. The other then got B's frames with no notice.

**Cause.** The door wrote the request's `LectureInfo` into the viewer before admission, while the viewer's group stayed A's. A stream that was later opened for that viewer had A's group and B's recording.

**Fix.** The request holds its own `LectureInfo`, and only admission copies it to the viewer.

**Test.** `BadCopies.AWithdrawnRequestForANewRecordingGivesNobodyItsFrames`. It failed before the fix. The script and its control exit 0.
