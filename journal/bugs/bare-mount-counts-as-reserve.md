# A stream server that starts on an empty folder counts as the reserve

**State:** open
**Cost:** none

An independent tester (a model) found it. It is what [a fix](unready-server-counts-as-reserve.md) left, and 3915fcf has it too. After another server's death, 12 of 46 screens stood still.

**Cause.** An empty folder is no trouble, as a new cluster has one.

**Fix.** None was tried. The server cannot know that it lacks lectures, but an edge that has some could. The server would have to tell it that its library is empty.

**Test.** None in the project yet.
