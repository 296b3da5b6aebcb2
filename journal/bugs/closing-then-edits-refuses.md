# Many edits just after a closing one closed a lecture for 31 s

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in trying an earlier fix. A course was removed, and a list at once shared the lecture with 18 others. New plays were refused, on a healthy bucket.

**Cause.** A node waits for a description that has the closing edit's number, and a description keeps only 16.

**Fix.** A full description that has none of the edits of the one in hand is not taken for a lagging one.

**Test.** `LaggingStoreTest.AClosingEditIsNotAwaitedOnceLaterOnesHavePushedItOut` failed before. The script exits 0.

**Since.** [One order for edits](../order-of-edits.md) has replaced this mechanism.
