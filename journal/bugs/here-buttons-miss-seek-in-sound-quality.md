# With the quality "Sound only", "Start here" took 0:00 after a seek

**State:** fixed
**Cost:** none

An independent tester (a model) found it. The player showed 0:30.

**Cause.** The editor went by the last painted frame, with one exception for HLS and one for lectures with no picture. This quality paints none either.

**Fix.** The exceptions are gone. The player's time counts, and the last painted frame only if it comes just before that.

**Test.** In `web/test/browser/editing.test.ts`, "…follow a seek in the quality of sound alone". It fails without the fix.
