# After a restore of the library, an edge brought an erased student's summary back

**State:** fixed
**Cost:** `lectures restored` writes a small note for each erased student, which expires like a summary

Found by an independent tester (a model). Her connection from before the erasure was still open, and its next note was filed.

**Cause.** Later batches are filtered by the notes in `viewings/erased/`. The restore lost them, and the repeated erasure only scrubbed what was stored.

**Fix.** It writes the notes first, as an erasure does.

**Test.** `ViewingArchiveTest.ARepeatedErasureAlsoCoversWhatEdgesSendLater`.
