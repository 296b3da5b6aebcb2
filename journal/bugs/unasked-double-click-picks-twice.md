# In a frame that may not ask, a double click on Choose sent two answers

**State:** fixed
**Cost:** none

An independent tester (a model) found it. It took an upload under way, and a sandbox without `allow-modals`. It was a regression of [the fix for staying](choose-is-dead-after-staying.md).

**Cause.** The page allowed another answer whenever it wanted the browser to ask, and cannot tell whether it did.

**Fix.** Only a new click allows one, and not the second of a double click. Two separate clicks in such a frame, before the platform replies, still send two.

**Test.** In `web/test/browser/studio.test.ts`, "a teacher who chose to stay for an upload can pick again". It fails without the fix.
