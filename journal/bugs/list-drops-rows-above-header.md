# Rows above a list's header were dropped without a word

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A sorted list had its header in the middle.

**Cause.** Lines above the header were taken for headings, unread.

**Fix.** One that names an existing file stops the list.

**Test.** `LectureListTest.ARowAboveTheHeaderStopsTheList`. It failed before the fix. The script and its control exit 0.
