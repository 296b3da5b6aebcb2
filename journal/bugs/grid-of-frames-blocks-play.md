# Twenty frames that are all in the window block Play

**State:** fixed
**Cost:** A paused player hangs up once seven other open tabs or frames of the site have been used, and dials again to play.

Found by an independent tester (a model). With one edge, Play says "Can't reach the video service". 3915fcf has it too.

**Cause.** Only a frame that is scrolled away gives up its spare connection, so the others use up the student's 16.

**Fix.** Only the edge can count them all. At a student's 17th connection it closes the oldest that serves no lecture yet, and the newcomer only if there is none.
Frames that are played and paused in turn would meet the same limit, so pages tell each other when a player is used, and only the seven latest stay connected while paused.
Pages of different origins, or in a browser that denies storage, cannot tell each other, and each keeps its own two.

**Tests.** `Conduct.AStudentsUnusedConnectionMakesWayForANewOne`, and "each of eighteen frames in the window plays in turn" in `web/test/browser/frames.test.ts`.
