# A part with a wrong ETag was confirmed

**State:** fixed

**Cost:** where ETags are no digests, every write waits until a read shows it

An independent tester (a model) found it. A part changed on its way into a store that checks no digest, and whose reads lagged by 300 ms. The teacher got 204, and the lecture had 512 wrong bytes.

**Cause.** Only descriptions were proved. For any other write, a read-back that found nothing or the earlier object counted as success.
A damaged part that was never confirmed had a second way in: the next request at its offset adopted it unseen.

**Fix.** Every write is proved by its ETag or by a read. If the read gives a third object, which may be older or newer, the write is repeated under its own tag, and only a refusal shows that it was overtaken.
An unconfirmed part that differs from the client's bytes is replaced. A conditional write of the record first proves that it is not counted, and raises `beat`, so that its writer cannot count it later.

**Left.** If the unconfirmed part is longer than the request that follows, its tail is adopted unseen. Replacing it was turned down: a frozen studio could then shorten a part that another has confirmed with the same bytes.

**Tests.** `test_a_part_that_arrives_damaged_is_sent_again_though_reads_lag` fails without the fix. `UploadsTest.APartThatWasStoredDamagedAndNeverConfirmedIsReplaced` has the second way.
