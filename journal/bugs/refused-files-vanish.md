# Refused files vanished

**State:** fixed
**Cost:** none

An independent tester (a model) found it. Of many files chosen together, some were dropped with a message that lasted under 0.3 s.

**Cause.** Only the studio's uploads had rows, and each success cleared the message.

**Fix.** Each chosen file has a row until it is stored or dismissed.

**Test.** "a refused file keeps its row…" in `web/test/browser/uploading.test.ts`. It fails on 0.5.0.
