# On HLS, a lecture that had been closed never played again

**State:** fixed
**Cost:** a page that is left on a closed lecture asks an edge every few seconds

An independent tester (a model) found it. A release was put off for 12 s. Afterwards Play did nothing until a reload.

**Cause.** The player took a refusal for final, and stopped asking.

**Fix.** It pauses, and goes on asking.

**Test.** In `web/test/browser/fallback.test.ts`, "a lecture that was closed waits for Play".
