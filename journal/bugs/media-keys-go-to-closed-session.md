# The system's media keys went to a session that had closed

**State:** fixed
**Cost:** none

An independent tester (a model) named it as a lead, and its test showed it. After the fall to HLS, Pause did nothing.

**Cause.** The player gave up the title and state, but left its handlers.

**Fix.** It takes them away too, so the browser's own apply.

**Test.** In `web/test/browser/devices.test.ts`, "the screen stays awake".
