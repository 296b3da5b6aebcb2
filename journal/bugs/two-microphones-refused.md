# A recording with over a hundred stretches on one channel could not be ingested

**State:** fixed
**Cost:** none

An independent tester (a model) found it. 3915fcf has it too. With the voice on one channel 110 times in 26 minutes, `ingest` failed with an error of FFmpeg's.

**Cause.** The stretches went to FFmpeg as one sum, and it refuses an expression that is a hundred deep.

**Fix.** The expression halves the stretches at each step. It goes in a file, as that of a day's recording could be longer than an argument may be.

**Test.** `AwkwardRecordingTest.AChannelMayDieOverAHundredTimes`, which failed without the fix. The script and its control exit 0.
