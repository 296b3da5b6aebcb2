# The studio denied an upload that it had just created

**State:** fixed
**Cost:** one more read for each new upload

An independent tester (a model) found it. With a bucket whose reads lag, the first `PATCH` got 404.

**Cause.** One read's absence was taken for proof.

**Fix.** A read is repeated for 5 s while the object is listed, and then the answer is 503. Creation returns only once a read finds the record. A store whose reads and listings both go back after that could still cause a 404.

**Test.** `test_an_upload_is_not_denied_while_reads_lag` in `tests/library/test_studio.py`.
