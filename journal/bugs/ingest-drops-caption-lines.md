# Ingest dropped lines of a SubRip file

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A line that began with NOTE, and a number that ended a cue, were lost.

**Cause.** Each line was judged alone.

**Fix.** The file's habits decide: SubRip has no remarks, a double-spaced cue's first line is text, and a number names a cue
only where most cues have one.

**Test.** `CaptionsTest.NoTextIsTakenForStylingARemarkOrANumber`. It failed before the fix. The script and its control exit
0.
