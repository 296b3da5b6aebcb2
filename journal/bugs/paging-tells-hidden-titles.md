# Paging told the words of a hidden title

**State:** fixed

**Cost:** none

Found by an independent tester (a model). The answer to `before=ID` depended on the title of a lecture that the token did not
permit.

**Cause.** That lecture was ranked with no check of the grant or the release.

**Fix.** A hidden lecture counts as one that does not exist.

**Tests.** `LectureSiteTest.PagingTellsNothingOfAHiddenLecturesTitle` failed before the fix.

**Scripts.** `paging-tells-hidden-titles` exits 0, and its control 0.
