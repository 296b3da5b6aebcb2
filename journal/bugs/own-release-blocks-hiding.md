# A teacher's own Release kept her from hiding the lecture

**State:** fixed
**Cost:** none

An independent tester (a model) found it. She pressed Release, and Edit before its answer came. The form showed Hidden, and every save was refused as a colleague's change.

**Cause.** The editor opened with the list's old lecture, and heard only of its own changes.

**Fix.** The editor shows what the page's changes have made of its lecture, and a save is compared with that. Showing each new list was not chosen: a form would take in a colleague's change unnoticed.

**Test.** "an editor that opens while the list's Release is under way can hide the lecture", in `web/test/browser/editing.test.ts`.
