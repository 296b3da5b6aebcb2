# Subtitle tracks lost backslashes and gained others

**State:** fixed
**Cost:** in an MP4 track, a typed `<i>` is now text, as that format means it, and a style for the whole track is left out

An independent tester (a model) found it. From a WebVTT or MP4 track, also of Convoy's own export, `\nabla` became a line break and `abla`. From WebVTT each `{` became `\{`. Caption files such as SubViewer's had it too.

**Cause.** FFmpeg decodes every subtitle to ASS, which cannot tell the author's signs from its own orders. Only SubRip tracks were copied without that.

**Fix.** WebVTT and plain text tracks are copied too. The samples of an MP4 track are read as they are, with their styles. In the other caption files, the three signs pass through FFmpeg as code points that no text has.
The new test showed that SAMI files were refused if their last cue had no end, for which FFmpeg writes 1,193 hours. That is mended too, and `export` ends such a cue with the lecture. Captions that are stored stay as they are.

**Tests.** `CaptionsTest.ASubtitleTrackKeepsEverySignAndItsStyles` and `FormatsThatFfmpegReadsKeepBackslashesAndBraces`, which failed without the fix. The script and its control exit 0.
