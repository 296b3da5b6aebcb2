# Text is lost if its save fails after the lecture was left

**State:** fixed
**Cost:** none

Found by an independent tester (a model). On a slow link a teacher saved chapters that a colleague had just changed, and pressed "All lectures". The save was refused, and the text was gone.

**Cause.** A form counted a save that was under way as saved, so nothing asked, and nothing kept its values.

**Fix.** The editor keeps such a form, says so, and puts its values back when the lecture is opened. They still rest on the old state, so they overwrite nothing of the colleague's. Closing the page asks first.

**Test.** "text whose save fails after the lecture was left…" in `web/test/browser/editing.test.ts`.
