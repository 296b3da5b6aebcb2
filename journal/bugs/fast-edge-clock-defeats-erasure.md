# An edge's fast clock defeated `erase`

**State:** fixed
**Cost:** a new field in batches

An independent tester (a model) found it. A stored summary outlived an erasure that exited with 0.

**Cause.** A row went only if the edge's date was before the studio's.

**Fix.** An erasure is dated no earlier than the student's latest stored row, so it covers all of them and their later revisions. A batch says when it was sent, and the studio notes the edge's lead beside its dates. The first version changed the dates themselves, so a slow studio would have falsified summaries. A connection of which nothing was stored yet can still escape, if the erasing studio's clock is behind both the edge's and the receiving studio's.

**Test.** `ViewingArchiveTest.AnErasureCoversWhatAFastClockHasDated`.
