# A calm, silent second take is lost after a moving one

**State:** open
**Cost:** none

An independent tester (a model) found it, in trying an earlier fix. Of two joined WebM captures, the first had 30 pictures a second and the second one. Ingest kept the first, with exit 0. 3915fcf does too.

**Cause.** By reading, [repeats are valued](joined-takes-lose-second.md) at the first take's spacing, so about 100 pictures can go. FFmpeg has clamped their times before they are seen.

**Fix.** None beyond that one was tried. Looking for a second Matroska header in the file would need no times.

**Test.** `KnownBugOfARecording.ASilentSecondTakeOfAFewPicturesIsLostUnnoticed` shows a shorter take.
