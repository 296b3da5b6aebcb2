# In a Firefox that blocks other sites' cookies, a launch ended in a blank frame

**State:** fixed
**Cost:** none

An independent tester (a model) found it. The page never asked for a lecture.

**Cause.** There `new BroadcastChannel` throws, and the catalogue opens one to sign in its new tabs.

**Fix.** It goes on without. A link that opens in a new tab is then not signed in.

**Test.** "the catalogue opens a lecture in a frame that is denied channels …" in `web/test/browser/interface.test.ts` failed before the fix. It imitates the refusal in Chromium. The script and its control exit 0.
