# In Firefox a question in a frame scrolled the page although it was in sight

**State:** fixed
**Cost:** Firefox no longer scrolls to a question that only the outer page's bar covers

Found by an independent tester (a model). The page jumped by 112 px.

**Cause.** The player scrolled unless the browser vouched for the question, which Firefox never does in a frame.

**Fix.** It scrolls only to a question that is known to be out of sight.

**Test.** "a question that is in the window does not scroll the page" in `web/test/browser/frames.test.ts` failed before the fix.
