# An open lecture kept its old title

**State:** fixed

**Cost:** none

Found by an independent tester (a model). After a return to the tab the card had the new title, and the heading the old.

**Cause.** The description was read once, at the load.

**Fix.** The element and the catalogue read it again at a return to the tab. They do not poll, as a whole class may have the page
open.

**Tests.** "an open lecture's heading follows an edit when the student returns to the tab" in `web/test/browser/lectures.test.ts`
failed before the fix. The script and its control exit 0.
