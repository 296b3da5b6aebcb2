# A recording that was damaged on its way to the bucket replaced a sound one

**State:** fixed
**Cost:** two digests of every write, and a second read of it where ETags are no MD5

An independent tester (a model) found it. One bit of a frames file changed in transit. `lectures replace` exited with 0 and deleted the old recording. A bucket with Object Lock refused every write, and its explanation was dropped.

**Cause.** No write carried a digest, no ETag was compared, and only the last byte was read back.

**Fix.** Each write signs its SHA-256 and carries its MD5, and is repeated if the store refuses it for those. A store may check neither, so the ETag must be the MD5, or else the object is read back. Errors quote the store's message.

**Test.** `test_bytes_that_change_on_the_way_are_sent_again` and `test_every_write_has_a_digest_and_a_refusal_is_explained` in `tests/library/test_bucket.py`.
