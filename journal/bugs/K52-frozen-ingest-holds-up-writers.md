# A writer that froze while clearing drafts held up the others

**State:** fixed

**Cost:** one more lock file in the folder. A confined conversion, which makes a draft too, may now set and test such locks

**Found by** an independent tester (a model), on the real programs. An ingest was stopped as it took `drafts.lock`, and an edit hung.

**Cause.** To learn that it was alone, a writer took the lock for itself, and the others waited for it.

**Fix.** Writers mark a second file with a shared lock, and only ask the kernel whether anybody else has. Nobody waits.

**Test.** `OwnLibraryTest.AWriterThatFreezesWhileItClearsDraftsHoldsNobodyUp`.
