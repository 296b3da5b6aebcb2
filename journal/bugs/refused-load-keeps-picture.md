# A refused load kept the last lecture's picture

**State:** fixed
**Cost:** The picture is black between two lectures.

A lead of an independent tester (a model), reproduced in Chromium. "This lecture isn't available" stood over a picture of the lecture before, which may have been another student's.

**Cause.** Only the next lecture cleared the canvas, the caption and the name that screen readers get.

**Fix.** A lecture clears them when it closes.

**Test.** "a load that is refused shows nothing of the lecture before" in `web/test/browser/interface.test.ts` failed before the fix.

An independent tester (a model) showed the same bug with the script `old-picture-stays`, which now exits 0.
