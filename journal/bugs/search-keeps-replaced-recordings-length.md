# Search went by the length of a recording that had been replaced

**State:** fixed
**Cost:** none

An independent tester (a model) found it. After `lectures replace` with another length, an edge missed words that were now spoken, or found some that were not.

**Cause.** The index leaves out cues past the end, but was made anew only when the captions' files changed.

**Fix.** It is also made anew when the length changes.

**Test.** `CaptionIndexTest.FollowsARecordingOfAnotherLength`.
