# The C++ player gave up at the first `not_found`

**State:** fixed

**Cost:** A request for a missing lecture asks up to four edges

Found by reading, after [the web player's fix](slow-clock-edge-ends-lecture.md). An edge whose clock is slow does not find a lecture that has just been released.

**Fix.** The C++ player asks the other edges first, too.

**Test.** "An edge that does not find the lecture sends the player to the next", in `tests/scenarios/refusals.txt`.
