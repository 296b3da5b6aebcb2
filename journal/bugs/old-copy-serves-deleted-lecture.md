# An old copy served a lecture that was deleted 500 closings ago

**State:** fixed
**Cost:** 11 bytes for each deletion, in each node

Found by an independent tester (a model), by reading.

**Cause.** Deletions were kept only among the newest editions.

**Fix.** They have a table beside the closings. A generation empties it, and `lectures restored` announces again those that it has not undone.

**Tests.** `OwnLibraryTest.AnOldCopyServesNoLectureThatWasDeletedHoweverManyClosingsAgo` and `EditionsTest.ARemovalOutlastsRestartsAndAnyNumberOfClosings`.
