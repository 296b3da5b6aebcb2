# A viewer who had come with patience was not told that their stream's server had failed

**State:** fixed
**Cost:** none

Seed 305371 found it. A viewer got no frame and no `interrupted` for 4 s after a stream server's failure, until another stream happened to pass.

**Cause.** The patience of a request outlived its first frame, by up to ten minutes. A merge can leave a viewer waiting for a few frames. If the server failed just then, the edge took them for one who still had video in hand, and let them wait in silence.

**Fix.** Patience ends when a viewer becomes a member of a stream.

**Test.** `FailureInAMerge.InterruptsOneWhoCameWithPatience`. Six of its ten cases fail without the fix.
