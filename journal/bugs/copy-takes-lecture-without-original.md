# A copy took a new lecture without its original

**State:** fixed
**Cost:** none

An independent tester (a model) found it, by uploading during the copy.

**Cause.** The originals were listed before the lectures.

**Fix.** Each lecture's original is [checked and copied](copy-passes-damaged-original.md) after the lecture, and [a folder that changed is copied again](copy-misses-lecture-published-meanwhile.md).

**Test.** Those of these two bugs.
