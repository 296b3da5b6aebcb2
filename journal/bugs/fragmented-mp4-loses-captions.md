# An MP4 file in fragments lost its subtitle track

**State:** fixed
**Cost:** none

An independent tester (a model) found it. The warning said that the cues last no time. 3915fcf has it too.

**Cause.** FFmpeg 5.1 gives such a file's text samples no length.

**Fix.** A sample with no length lasts until the next. A last one that has text is still left out, with the warning.

**Test.** `TrimmedCaptions.LastUntilTheNextSampleInAnMp4FileInFragments` failed without it.
