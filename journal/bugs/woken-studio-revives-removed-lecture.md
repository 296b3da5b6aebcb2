# A studio that woke published a lecture that had been removed

**State:** fixed

**Cost:** none

**Found by** an independent tester (a model), on the real programs. One studio froze just before its last rename. Another published the upload, an operator removed it, and the first woke.

**Cause.** A folder's `publish` never looked for a removal. A bucket's looked only before its write.

**Fix.** In a folder the writer names its draft after the id, and then looks. A removal leaves its note, and then deletes drafts of that name. So one of them sees the other, wherever the freeze falls. In a bucket the writer looks again afterwards, and removes what it wrote.

**Test.** `OwnLibraryTest.AWriterThatWakesDoesNotBringBackARemovedLecture`.
