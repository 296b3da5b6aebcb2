# A signed-out tab sent the next student to the last one's lecture

**State:** fixed
**Cost:** none

An independent tester (a model) found it. It also cost a launch its `t`.

**Cause.** The tab reloaded with no sign-in, and kept its own address as a link for the next launch.

**Fix.** A page whose sign-in has ended drops the lecture and the search from its address. A kept link with no moment leaves a launch its own.

**Test.** "a tab that is signed out does not lead…" in `web/test/browser/tabs.test.ts`. It fails on 0.5.0.
