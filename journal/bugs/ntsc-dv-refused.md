# Every NTSC DV recording was refused

**State:** fixed
**Cost:** none

An independent tester (a model) found it. Ingest exited 2 for DV in 4:1:1, and for any picture in 4:1:0. 3915fcf does too.

**Cause.** To count the decoded pictures, each is cropped to two pixels by two. FFmpeg rounds a crop down to the pixels that share a colour, which are four here, and so got a width of 0. No test had real DV.

**Fix.** The crop is exact. There is no other crop.

**Test.** `AwkwardRecordingTest.ColourMayBeSharedByFourPixelsInARowAsInNtscDv` failed without it.
