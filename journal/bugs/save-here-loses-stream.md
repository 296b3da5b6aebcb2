# "Save it here" threw a playing viewer off a full cluster

**State:** fixed
**Cost:** none

Found by an independent tester (a model). The picture stopped for as long as the cluster was full, and the place was not saved.

**Cause.** The button ended the viewing, with its stream, buffer and pass, and began another as a newcomer.

**Fix.** It claims the position in the present viewing, as Play does after a pause.

**Test.** "saving here needs no room in the cluster" in `web/test/session.test.ts` failed before the fix.
