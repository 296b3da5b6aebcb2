# A WAV file with ten channels was refused

**State:** fixed
**Cost:** none

An independent tester (a model) found it. So were those with 9 or 12, with an error of FFmpeg's.

**Cause.** FFmpeg mixes only channels whose layout it knows or can guess.

**Fix.** Over eight channels with no layout are mixed in pairs, by a filter of our own.

**Test.** `AwkwardRecordingTest.AVoiceOnTheLastOfARecordersManyInputsIsHeard`, which failed without the fix. The script and its control exit 0.
