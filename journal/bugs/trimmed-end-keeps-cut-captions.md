# Captions that an edit had cut off an MP4 file's end were stored

**State:** fixed
**Cost:** [a warning for fragmented files](fragmented-mp4-late-cues-unwarned.md)

An independent tester (a model) found it, in trying [the fix](trimmed-mp4-shifts-captions.md) that caused it. They also drew a false warning.

**Cause.** FFmpeg's simple handling of edits ignores an edit's length.

**Fix.** A cue that begins after both the lecture and its track's stated length is left out. The track's length alone could drop real cues if the track starts late, so a cue that only the text track's edit cuts off is still shown.

**Test.** `TrimmedCaptions.EndWhereAnMp4FilesEditsEnd` failed without it.
