# The search missed one pair of nearby words in four

**State:** fixed

**Cost:** none of its own

A second independent tester (a model) found the bug of [search-misses-words-in-close-cues](search-misses-words-in-close-cues.md), which has the cause, the fix and the test.
