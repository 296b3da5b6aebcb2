# The search gave three of a word's five moments

**State:** fixed

**Cost:** none of its own

A second independent tester (a model) found the bug of [search-gives-three-of-five-moments](search-gives-three-of-five-moments.md), which has the cause, the fix and the test.
