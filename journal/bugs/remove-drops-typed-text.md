# Remove dropped typed text, and leaving dropped a chosen caption file

**State:** fixed

**Cost:** none

Found by an independent tester (a model).

**Cause.** Only the button back to the list asked about unsaved forms, and a chosen file did not count as unsaved.

**Fix.** Every way out of the editor asks the same question. A file counts from when it is chosen until it is sent, and again if it is refused.

**Test.** `web/test/browser/editing.test.ts`, "Remove asks about typed text, and leaving about a chosen caption file".
