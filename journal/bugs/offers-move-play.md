# Offers moved Play from under the pointer

**State:** fixed
**Cost:** none

`frames.test.ts` found it, when a click missed Play now and then. The test was then made to aim again, which hid it.

**Cause.** Play stood in the middle of the space that the notices left. Offers of other places come with a later answer, and pushed it down by half their height: 24 pixels for one row, of a button that is 52 high.

**Fix.** Play stands in the middle of the picture. It gives way only to notices that would cover it, as in a player as small as a phone's.

**Test.** "offers do not move Play from under the pointer", in `place.test.ts`. It failed without the fix.
