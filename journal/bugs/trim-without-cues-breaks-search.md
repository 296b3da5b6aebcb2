# A trim that emptied a caption track took the lecture out of the search

**State:** fixed
**Cost:** none

An independent tester (a model) found it. No word of the lecture was found, in any language. The script `trim-stops-caption-search` shows the same bug.

**Cause.** The index used the parser for new files, which refuses one with no cue.

**Fix.** It uses [the reader of stored captions](caption-words-read-as-times.md), for which that is no fault.

**Test.** `CaptionIndexTest.ATrackThatATrimHasEmptiedHidesNoOther`, which failed without the fix.

The script and its control exit 0.
