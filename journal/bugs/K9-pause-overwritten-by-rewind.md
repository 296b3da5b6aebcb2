# A paused viewer was sent back, and the pause was saved over

**State:** fixed
**Cost:** none

An independent tester (a model) showed it. With no quorum, `rewound` came after a class had paused at a frozen picture.

**Cause.** Neither player asked whether it was playing.

**Fix.** One function in each player says where a screen may go back to. A paused viewing leaves the stream, and keeps its place. The checker counts a rewind of a viewer who is not playing.

**Test.** "a pause is not sent back, and its save stands" in `tests/scenarios/places.txt`, which both players run.
