# Ingest deleted braced text from captions

**State:** fixed
**Cost:** styling orders that are not on its list show as text

An independent tester (a model) found it. `\frac{\pi}{2}` became `\frac{2}`.

**Cause.** Any `{\...}` was taken for styling.

**Fix.** Only known orders with their arguments are dropped.

**Test.** `CaptionsTest.NoTextIsTakenForStylingARemarkOrANumber`. It failed before the fix. The script and its control exit
0.
