# Back past another page of the same site is still signed in as the last student

**State:** fixed
**Cost:** A browser profile has one student at a time

An independent tester (a model) found it, in trying [an earlier fix](back-signs-in-last-student.md). With the site's icon opened between Ada's page and Bob's launch, Back loaded Ada's page afresh with her token, in three runs of three, and before that fix too.

**Cause.** By inference, the other page stays cached, and keeps alive the process whose copy of the tab's storage is stale.

**Fix.** [A cookie names the latest student](../one-time-links.md), and a page gives up any other's token.

**Test.** "Back past another page of the site is not signed in as the last student" in `web/test/browser/launch.test.ts` uses real launches, and fails on 0.4.0.
