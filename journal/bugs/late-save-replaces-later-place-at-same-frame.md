# A late save took a later place at the same frame for its source

**State:** fixed

**Cost:** none

An independent tester (a model) had a laptop continue from a lecture's end, and save its pause only after a phone had finished the lecture too. The pause hid the phone's place, and went first.

**Cause.** A source is named by its frame, and of two the first place was taken.

**Fix.** One that was there when Play was pressed is taken before a later one.

**Test.** `ALateSave.ContinuesFromThePlaceThatWasThereAtItsPress` fails without the fix.
