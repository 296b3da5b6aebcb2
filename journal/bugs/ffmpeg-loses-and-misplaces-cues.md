# Six caption formats lost or misplaced cues in silence

**State:** fixed
**Cost:** 400 more lines. Files with a faulty line, which used to lose it, are refused. Stored captions stay as they were read

Found by an independent tester (a model). In ASS, STL, LRC and MPL2 a cue with a mistyped time vanished, and in SAMI it moved to 0:00. `02.500` in ASS and RealText became 7 s, and STL's frames became hundredths. RealText's cues never left the screen. Also, ASS drawings and LRC's word times showed as words, LRC's offset was ignored, one of two languages in SAMI could vanish, and words after `NOTE` were lost below a line of spaces or two line breaks of a track.

**Cause.** FFmpeg read these files. Its readers skip what they cannot parse, take any digits after the seconds for hundredths, and ignore `<clear/>`.

**Fix.** Convoy reads them itself, by the rule that it has for SubRip: each line is used, known to be no cue, or refused by its number. The other way was to check and rewrite each file for FFmpeg. That needs the same parsers, and would have kept the stand-in characters that hid users' signs from FFmpeg, which are now gone. Tracks inside recordings, whose times are the container's, still go through FFmpeg.

**Test.** `CaptionFormats.*`.
