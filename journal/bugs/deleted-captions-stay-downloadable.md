# Deleted captions stayed in a lecture's downloads

**State:** fixed

**Cost:** after a change of captions or chapters, downloads and HLS get 409 until the copies are remade, which takes about 50 s for an hour

An independent tester (a model) found it. A cue of 70 kB made FFmpeg fail, so the copies were never remade, and the old ones were served with a track that the teacher had deleted.

**Cause.** `Lecture::has_copies` compared only the cut. Only the maker of copies looked at captions and chapters.

**Fix.** It compares both, and the maker asks it. So an outdated copy is void at once, whatever becomes of the remake.

**Test.** `CopySiteTest.CopiesWithOtherCaptionsOrChaptersAreNotServed`. `CopyingTest.TheyStoreNoPictureAgainAndFollowEachEdit` had asserted the old behaviour.
