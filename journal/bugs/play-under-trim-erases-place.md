# Playing a trimmed lecture erased a place beyond its end

**State:** fixed
**Cost:** a place that a trim has cut off takes one of the four until it is pushed out

An independent tester (a model) showed it. After the trim was undone, the place was gone.

**Cause.** The edge took any place past the end for a finished lecture, which the next viewing replaces.

**Fix.** A "continue" replaces only a place within the lecture, or at its very end. The page offers none outside it.

**Test.** `Saving.APlaceBeyondATrimIsNotReplacedByPlayingFromTheStart`.
