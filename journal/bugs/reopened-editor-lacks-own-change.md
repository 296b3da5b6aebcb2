# An editor that opened before the list had caught up lacked the page's own change

**State:** fixed
**Cost:** none

It was a lead from reading, which a test then showed. Captions that had just been added were missing until the next look, up to 15 s later.

**Cause.** The editor took the lecture from the list's last answer, and applied the page's changes only before each new request for the list.

**Fix.** It also applies them when it opens.

**Test.** "an editor that opens before the list has caught up shows the page's own captions" in `web/test/browser/editing.test.ts`.
