# A change to another lecture made an abandoned write count as a change

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in trying earlier fixes. An edge refused a cached, unchanged lecture throughout an outage.

**Cause.** The log gave finished and unfinished writes as one set, and the scanner guessed from the whole mark which they were.

**Fix.** The log tells them apart. An unfinished write drops its lecture only if the store shows another stamp for a description that cannot be read.

**Test.** `LaggingStoreTest.AnAbandonedWriteIsNoChangeWhenAnotherLectureHasOne`.
