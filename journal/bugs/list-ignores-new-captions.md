# A list said nothing of captions that differed

**State:** fixed
**Cost:** each present row's captions are read and compared

An independent tester (a model) found it. `list-ignores-new-captions` has a corrected file, and `shared-row-drops-captions` a
second course's language.

**Cause.** Only the number of tracks was compared.

**Fix.** Each of the row's files is converted and compared with the lecture's in that language. A difference gives a warning.

**Test.** `LectureListTest.CaptionsThatDifferFromTheListsGiveAWarning`. It failed before the fix. Both scripts and their
controls exit 0.
