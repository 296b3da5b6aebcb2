# A throttled listing began again for ever, and so did one with an empty token

**State:** fixed
**Cost:** none

An independent tester (a model) found it. Six nodes used up a store's allowance on listings that never ended. With an empty continuation token, a command asked for the first page without end.

**Cause.** A failed page dropped all the pages before it, and no token was checked.

**Fix.** A node keeps its unfinished listing, and rereads what the log says has changed since it began. With no token the listing goes on after its last key, and a page that is asked for twice is an error.

**Test.** `test_a_nodes_listing_goes_on_from_the_page_that_failed_and_misses_no_change` and `test_a_listing_ends_whatever_its_tokens_are` in `tests/library/test_bucket.py`.
