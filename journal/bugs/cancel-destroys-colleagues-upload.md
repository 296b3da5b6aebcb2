# One click destroyed a colleague's upload

**State:** fixed

**Cost:** a question also before one's own abandoned upload is deleted

Found by an independent tester (a model). An upload that another page was sending looked abandoned, and Cancel deleted it at once.

**Cause.** The page took an upload that it was not sending itself for one that nobody was sending.

**Fix.** The row says that somebody may be sending it, and Cancel asks. The page does not guess from the upload's progress, as one part can take minutes on a slow link.

**Test.** `web/test/browser/uploading.test.ts`, "an upload from another page is deleted only after a question".
