# After Choose and "Stay", no button answered the platform again

**State:** fixed
**Cost:** none

An independent tester (a model) found it. In Deep Linking, a teacher chose a lecture during an upload, and stayed when the browser asked. Later presses did nothing.

**Cause.** The page sends one answer, and took it as sent when it submitted the form. That guard against double clicks was new since 0.5.0.

**Fix.** Once the browser has asked, a new click answers again. A teacher who leaves, presses again before the platform replies, and agrees again can send two.

**Test.** In `web/test/browser/studio.test.ts`, "a teacher who chose to stay for an upload can pick again". It fails without the fix.
