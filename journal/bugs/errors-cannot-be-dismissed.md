# Errors on the teacher's page could not be dismissed

**State:** fixed
**Cost:** none

An independent tester (a model) found it. On a phone they covered controls.

**Cause.** The message was fixed over the page until the next action ended.

**Fix.** It has a button, and room of its own at the page's end. A success that was already queued no longer wipes it out.

**Test.** "trouble outlasts a later success…" in `web/test/browser/editing.test.ts`. It fails on 0.5.0.
