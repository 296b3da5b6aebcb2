# Back to one course's lecture used another course's token

**State:** fixed

**Cost:** none

Found by an independent tester (a model). The player said that the student had no access.

**Cause.** A tab kept one token.

**Fix.** It keeps the latest student's last 20, and each page of its history names its own. Another student's launch drops them
all, so Back never signs the last student in again.

**Tests.** "Back uses the sign-in of its own course, and the place of today" in `web/test/browser/interface.test.ts` failed before
the fix. The script and its control exit 0.
