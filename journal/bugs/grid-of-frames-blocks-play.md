# Twenty frames that are all in the window block Play

**State:** open
**Cost:** none

Found by an independent tester (a model). With one edge, Play says "Can't reach the video service". 3915fcf has it too.

**Cause.** Only a frame that is scrolled away gives up its spare connection, so the others use up the student's 16.

**Fix.** None was tried, for lack of time. It has no test.
