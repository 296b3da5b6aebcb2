# A skip before Play erased a place that a trim had cut off

**State:** fixed
**Cost:** none

An independent tester (a model) showed it. A student pressed an arrow key and then Play. After the trim was undone, their place was gone.

**Cause.** The web player took a skip for a step from the first kept place, even if the page had not opened there. The save then replaced that place.

**Fix.** A skip continues only from a place within the lecture, or at its very end, [as a "continue" does](play-under-trim-erases-place.md).
The C++ player needs no change, as its saves name only the frame at which it was admitted.

**Test.** "keeps a place that is trimmed off the end, if it skips before it plays", and the same for the start, in `web/test/places.test.ts`.
