# Twenty frames on a course page used up the student's connections

**State:** fixed
**Cost:** A paused frame that is scrolled away leaves its stream, and dials again to play.

An independent tester (a model) found it. With nothing playing, Play in one of them did not start.

**Cause.** [The players of one page share their connections](many-players-block-play.md), but each frame is a page of its own, and connected ahead of its first play.

**Fix.** A frame that is scrolled away keeps no connection unless it plays or saves. More than 16 frames in the window, or as many tabs, can still meet the limit.

**Test.** "a frame that is scrolled away keeps no connection, …" in `web/test/browser/frames.test.ts` failed before the fix. The script and its control exit 0.
