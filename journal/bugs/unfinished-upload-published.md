# An upload that was never completed was published

**State:** fixed
**Cost:** one more request for each uploaded file

An independent tester (a model) found it. A store answered the completion of an upload with status 200 and no result.
`replace` exited 0 and deleted the old recording.

**Cause.** Any 200 without an `Error` element passed for success.

**Fix.** A request names the element that proves its success, and is repeated without it. After every upload the client reads
the object's last byte, and waits for a store that lags.

**Test.** `test_an_upload_that_the_store_did_not_keep_is_not_published` in `tests/library/test_bucket.py`, which fails with
the program of 3915fcf. The script and its control exit 0.
