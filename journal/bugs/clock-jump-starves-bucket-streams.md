# With a bucket, a jump of the wall clock stopped playback

**State:** fixed
**Cost:** Convoy signs its requests itself, which was tried only against SeaweedFS

An independent tester (a model) found it. The store refused signatures that were an hour ahead.

**Cause.** libcurl signs with the machine's time.

**Fix.** After a refusal whose `Date` differs by a minute or more, the request is repeated, and later ones are dated, by the
store's clock.

**Test.** `test_requests_go_by_the_stores_clock_if_it_refuses_this_machines` in `tests/library/test_bucket.py`, which fails
with the program of 3915fcf. The script and its control exit 0.

The first attempt gave libcurl an `X-Amz-Date` header. Version 7.88 then sends it twice, and the script got
`SignatureDoesNotMatch`.
