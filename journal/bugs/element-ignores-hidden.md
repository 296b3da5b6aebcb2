# The player ignored `hidden`

**State:** fixed
**Cost:** none

A lead of an independent tester (a model), reproduced in Chromium: `<convoy-player hidden>` was 678 px high.

**Cause.** The element's own `display: block` outranks the browser's rule for `hidden`.

**Fix.** Its style sheet has that rule too.

**Test.** "`hidden` hides the player" in `web/test/browser/interface.test.ts` failed before the fix.
