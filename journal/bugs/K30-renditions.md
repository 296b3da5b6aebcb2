# `renditions.test.ts` let a slow link pass for a dead edge for 3 s

**State:** no bug

**Cost:** none

An [independent check](../independent-check.md) found that the test had been loosened. Its link drops to 800 kbit/s under the large
rendition, so the next key frame is 916 ms of silence. The protocol has a player ask a rival after 700 ms, and keep the old connection.
The scenario "a silent edge is replaced after 700 ms, and closed only then" demands that too, so no player could pass both it and the old limit.

The 3 s window is gone. The test allows one dial, and only after 700 ms in which nothing has arrived. Every other test in the file
still allows none. The player did not change.
