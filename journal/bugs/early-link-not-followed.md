# A copied link was not followed before the release

**State:** fixed

**Cost:** none

Found by an independent tester (a model). The page had said that the launch would lead there, and it led to the list.

**Cause.** The refusal of a lecture that is not open yet counted as one that the student may not watch.

**Fix.** A refusal that names a release permits the link, and the player waits for it.

**Tests.** "a kept link is followed before its lecture's release too" in `web/test/browser/interface.test.ts` failed before the
fix. The script and its control exit 0.
