# Taking a lecture out of a course was confirmed and not done

**State:** fixed

**Cost:** a repeated `unlink` must name a revision, as the first did

An independent tester (a model) found it. A read gave the description from before the lecture was added to the course again. The request got 200, and nothing was written. By reading, the `POST` that retries an upload could do the same.

**Cause.** Both took a read for proof that there was nothing to do.

**Fix.** `unlink` counts as a repeat only if what it read is no older than the revision that it names. A retry always writes, so a stale read fails its condition.

**Tests.** `test_a_read_that_lags_confirms_no_unlink_and_no_retry` fails without the fix.
