# A re-read that lagged took a node back to an older description

**State:** fixed
**Cost:** a description that is restored or deleted by hand counts half a minute later; a removal costs each node one more request

An independent tester (a model) found it, in trying earlier fixes. In a store whose copies lag unevenly, a lecture that was put off closed and then opened again for 4 s. A new lecture's viewer was interrupted by a late 404.

**Cause.** The scanner took every answer for the latest. The re-reads of `lagging-read-hides-edit` gave it more chances to get an old one.

**Fix.** The scanner keeps the newest description that it has read of each lecture. An answer goes back if its `edits` come before that one's, if it is a 404 that `ids/ID` does not confirm, or if it describes a lecture that was removed. Such an answer counts only when 17 reads in a row give one. Refusing it for good was weighed, but a restore by hand looks the same, and must be seen.

**Test.** `LaggingStoreTest.AnOlderAnswerUndoesNoChangeUnlessItLasts` and `AnOlderAnswerBringsNoRemovedLectureBack`.

**Since.** [One order for edits](../order-of-edits.md) has replaced this mechanism.
