# The editor's "here" buttons missed a seek in a lecture with no picture

**State:** fixed
**Cost:** none

An independent tester (a model) found it. After a seek before Play, they gave 0:00.

**Cause.** They took the last frame that was painted, and sound alone paints none until it plays.

**Fix.** With no picture, they take the player's time.

**Test.** "the buttons that take the preview's time follow a seek in sound that has not played" in `web/test/browser/editing.test.ts`.
