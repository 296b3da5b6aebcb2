# After a return from HLS in a pause, a seek was not saved

**State:** fixed
**Cost:** none

An independent tester (a model) found it. The student moved to 0:45 and left, and the place stayed at 0:02.

**Cause.** HLS handed over only its saver, and the usual player saved nothing until Play began a viewing.

**Fix.** [Both ways of playing now share one sitting](../one-sitting.md). It posts the saves until a viewing with a WebSocket takes over.

**Test.** In `web/test/sitting.test.ts`, "after a return from HLS in a pause, a seek is saved as the same viewing's".
