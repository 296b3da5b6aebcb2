# A cue's malformed times were shown as words

**State:** fixed
**Cost:** a cue's second line that begins like `10:30 --> 11:00` is refused

An independent tester (a model) found it. `00:02 --> 00:03 Second`, directly below a cue's text, became part of that cue.

**Cause.** Times with no fractions and with words beside them counted as words.

**Fix.** With the formats' own arrow, which WebVTT forbids in a cue's text, either reading is likely. The file is refused with that line's number.

**Test.** `StoredCaptions.SloppyTimesBelowACueAreNotShownAsWords`, which failed without the fix.

The script and its control exit 0.
