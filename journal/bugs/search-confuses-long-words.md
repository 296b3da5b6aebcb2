# The search took long words for each other

**State:** fixed

**Cost:** none of its own

A second independent tester (a model) found the bug of [search-finds-words-not-spoken](search-finds-words-not-spoken.md), which has the cause, the fix and the test.
