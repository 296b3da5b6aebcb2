# After a refused Play, the next one started at an old seek and saved there

**State:** fixed
**Cost:** none

An independent tester (a model) found it, in trying [an earlier fix](seek-ignored-after-refusal.md). A lecture was closed for a moment, and the student pressed Play meanwhile. The next Play began at their last seek, and the acknowledged place was lost with no offer. 3915fcf did not show it.

**Cause.** A new viewing began at the last one's position, if that one had been admitted. The refused Play left one that had not, so the frame of the last seek counted again.

**Fix.** The position becomes the session's chosen frame when a viewing is replaced, so it outlives any number of refusals.

**Test.** "a play that is refused too keeps the place", in `web/test/consent.test.ts`, failed without it.

Its script and control exit 0.
