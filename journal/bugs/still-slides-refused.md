# A capture of still slides in Matroska was refused as undecodable

**State:** fixed
**Cost:** the warning for a still picture that cannot be decoded names only its first second

An independent tester (a model) found it. It stored pictures only when the slide changed, and every one decoded.

**Cause.** Matroska gives each packet the mean length, here seconds, and a decoded picture covered at most one second of that.

**Fix.** Only each packet's first second is compared with what was decoded.

**Test.** `AwkwardRecordingTest.SlidesThatAreStoredOnlyWhenTheyChangeAreNotTakenForLost`, which failed without the fix. The script and its control exit 0.
