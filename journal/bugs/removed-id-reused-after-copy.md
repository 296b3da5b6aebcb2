# A library copied without its empty folders reused a removed lecture's id

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A token for the removed lecture played the new one.

**Cause.** Claims are empty folders, and nothing else was looked at.

**Fix.** Notes of removal count too, and every removal now writes one.

**Test.** `MediaFolderTest.ACopyWithoutEmptyFoldersReusesNoId`. It failed before the fix. The script and its control exit 0.
