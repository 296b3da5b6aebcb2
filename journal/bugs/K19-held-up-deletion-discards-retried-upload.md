# A held-up deletion discarded an upload that had been finished since

**State:** fixed
**Cost:** a `DELETE` of an upload that is whole and not yet converted needs `?revision=`

An independent tester (a model) found it. A teacher cancelled at a frozen studio, and then finished the upload at another. The first woke and deleted it.

**Cause.** A deletion did not say what it meant to delete.

**Fix.** An upload has a revision, which changes when it becomes whole and with each outcome. The page names it. A plain tus deletion is refused while the upload waits or is converted. It still deletes a failed one, as programs have used it for that.

**Test.** `test_a_deletion_that_was_held_up_spares_an_upload_that_is_whole_by_then` in `tests/library/test_studio.py`. It fails on 0.5.0.
