# A trim within a cue made all of a lecture's captions late

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A Matroska file's first cue began 2.9 s before its picture, and every caption was that late, with no warning. 3915fcf does too.

**Cause.** FFmpeg counts from the picture, so that cue's time is negative. Its caption writers then move the whole track up to 0.

**Fix.** Cues pass through FFmpeg a day late, and are then moved back. One that began early is cut at 0, as in an MP4 track. Turning FFmpeg's move off was not tried, as neither text format has negative times.

**Test.** `TrimmedCaptions.StayInStepInMatroska` failed without it, for SubRip, ASS and WebVTT tracks.
