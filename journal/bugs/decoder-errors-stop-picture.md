# Three errors of the decoder stopped the picture for good

**State:** fixed

**Cost:** none

Found by an independent tester (a model). It was a lead from reading, and Chromium with a decoder that was made to fail confirmed
it.

**Cause.** Only a painted frame reset the count, and no decoder was made again.

**Fix.** Each other key frame gets one try, and the message goes when one succeeds.

**Tests.** "the picture comes back after a decoder has failed several times" in `web/test/browser/interface.test.ts` failed before
the fix.
