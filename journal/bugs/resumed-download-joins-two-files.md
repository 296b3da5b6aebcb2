# A download that was resumed after a new chapter was corrupt

**State:** fixed

**Cost:** none of its own

A second independent tester (a model) found the bug of [resumed-download-mixes-copies](resumed-download-mixes-copies.md), which has the cause, the fix and the test.
