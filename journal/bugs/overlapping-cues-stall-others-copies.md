# Captions within the limits held up other courses' copies

**State:** fixed
**Cost:** a lecture's tracks share one limit on overlaps

An independent tester (a model) found it. Three tracks had 5,780 overlapping cues of one sign each.

**Cause.** The count left out escapes and separators, and was for one track. Each repeat of a cue went through a regular expression again.

**Fix.** `repeated_bytes` counts those too, and is summed over a lecture's tracks, at the door and before copies are made. Each cue is translated once.

**Test.** `StoredCaptions.ARepeatedCueCountsWithItsEscapesAndItsSeparator`, `TheOverlapsOfAllTracksCountTogether` and `NoCopyIsMadeOfStoredTracksThatOverlapTooMuchTogether`.
