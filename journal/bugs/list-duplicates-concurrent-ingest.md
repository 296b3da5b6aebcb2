# A running list added a recording that was ingested meanwhile

**State:** fixed
**Cost:** a look at the library before and after each row's conversion

An independent tester (a model) found it. The course had the lecture twice.

**Cause.** The list read the catalogue once, at its start.

**Fix.** It follows the catalogue as a node does, and looks again just before it publishes.

**Test.** `LectureListTest.WhatIsAddedWhileAListRunsIsNotAddedAgain`. It failed before the fix. The script and its control
exit 0.

An ingest that ends between that last look and the list's own write still makes a twin, as one that ends just after it does.
