# The next student on a page continued from the last one's place

**State:** fixed

**Cost:** none

Found by an independent tester (a model). With Ada's last save unanswered, Bob's player offered her frame and began there.

**Cause.** `Departures` matched by lecture alone, and also gave up Ada's last save once Bob played.

**Fix.** It matches by server, student and lecture, and gives up a save only for a viewing of the same device.

**Tests.** "the next student on a page gets nothing of the last one's unsaved place" in `web/test/consent.test.ts` failed before
the fix. The script and its control exit 0.
