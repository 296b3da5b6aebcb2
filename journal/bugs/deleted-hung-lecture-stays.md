# A lecture whose description hung stayed unreadable after it was deleted

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in trying earlier fixes. `convoy status` kept naming the lecture, and its play got `edge_full` for `not_found`.

**Cause.** An entry that the listing lacked kept its listed stamp. That matched the hung read, so the file was never looked for again.

**Fix.** A listing that lacks a lecture clears its listed stamp.

**Test.** `CatalogueScannerTest.ALectureThatIsDeletedWhileItsDescriptionHangsIsGone`. The script and its control exit 0.
